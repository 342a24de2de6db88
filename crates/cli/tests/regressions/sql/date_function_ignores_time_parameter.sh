#!/usr/bin/env bash
# A date function reads a time parameter as JDBC's setTimestamp sends it (untyped, offset +00).
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
parameter="2026-03-01 10:00:00+00"
[ "${CONTROL:-0}" != 1 ] || parameter+=":00"
create_local_database "CREATE TABLE events (id INTEGER PRIMARY KEY, created_at TIMESTAMP)" \
  "INSERT INTO events VALUES (1, '2026-03-01 09:00:00')"
start_serve a
for condition in "date(created_at) = date(\$1)" "created_at > datetime(\$1, '-1 day')"; do
  actual=$(python3 - "SELECT count(*) FROM events WHERE $condition" "$parameter" <<'PYTHON'
import sys, wire_client
result = wire_client.Connection().execute_statement(sys.argv[1], sys.argv[2:])
print("refused" if result.sqlstate else result.rows[0][0])
PYTHON
  ) || fail_setup "the client failed"
  assert_one_of "$actual" 1
done
