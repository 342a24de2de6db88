#!/usr/bin/env bash
# After `import --sqlite`, a default works as it did in SQLite, or a notice names its column.
# Promise: import-export.md, "defaults ... carry over", and each difference is printed.
. "$(dirname "$0")/../common.sh"
require_programs sqlite3
sqlite3 source.db "CREATE TABLE t (id TEXT PRIMARY KEY, created_at DATETIME DEFAULT (strftime('%s', 'now')))"
[ -z "${CONTROL:-}" ] || sqlite3 source.db "INSERT INTO t (id) VALUES ('first')"
run_command . init a
"$binary" -C a import --sqlite source.db &>import.log || fail_setup "$(<import.log)"
outcome=$(get_outcome a sql "INSERT INTO t (id) VALUES ('second')")
[ "$outcome" = ok ] || ! grep -q created_at import.log || outcome=notice
assert_one_of "$outcome" ok notice
