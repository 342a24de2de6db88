#!/usr/bin/env bash
# An SQLite import keeps two different times apart, or prints a notice for their column. Go's driver writes times with nine digits.
# CONTROL=1 uses times with six digits.
. "$(dirname "$0")/../common.sh"
require_programs sqlite3
digits=123456
[ -z "${CONTROL:-}" ] || digits=123
sqlite3 events.db "CREATE TABLE events (id TEXT PRIMARY KEY, created_at DATETIME);
  INSERT INTO events VALUES ('a', '2025-01-01 10:00:00.${digits}789+00:00'), ('b', '2025-01-01 10:00:00.${digits}001+00:00')"
run_command . init a
"$binary" -C a import --sqlite events.db >report || fail_setup "the import failed"
! grep created_at report || exit 0
assert_query_result "SELECT id FROM events ORDER BY created_at, id" "b;a"
