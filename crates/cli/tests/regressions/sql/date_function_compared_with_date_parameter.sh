#!/usr/bin/env bash
# `date(t) = ?` with a date as JDBC's setDate sends it outside UTC (untyped, "2026-03-01 +01") matches that day, or is refused.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
parameter="2026-03-01 -05"
[ "${CONTROL:-0}" != 1 ] || parameter="2026-03-01 +00"
create_local_database "CREATE TABLE events (id TEXT PRIMARY KEY, created_at TIMESTAMP)" \
  "INSERT INTO events VALUES ('february-28', '2026-02-28 12:00'), ('march-1', '2026-03-01 12:00')"
start_serve a
outcome=$(python3 - "$parameter" <<'PYTHON'
import sys, wire_client
result = wire_client.Connection().execute_statement("DELETE FROM events WHERE date(created_at) < $1", sys.argv[1:])
print("refused" if result.sqlstate else "ok")
PYTHON
) || fail_setup "the client failed"
assert_one_of "$outcome: $(query_rows a "SELECT id FROM events")" "ok: march-1" "refused: february-28;march-1"
