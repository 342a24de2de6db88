#!/usr/bin/env bash
# A date as JDBC sends it east of UTC is that day in a DATE column, or is refused, also through coalesce or a VALUES list.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
parameter="2026-03-01 +01"
[ "${CONTROL:-0}" != 1 ] || parameter="2026-03-01 +00"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, due_date DATE)" ""
start_serve a
for sql in 'INSERT INTO issues VALUES (1, coalesce($1, current_date))' 'INSERT INTO issues SELECT * FROM (VALUES (1, $1))'; do
  run_command a sql "DELETE FROM issues"
  outcome=$(python3 - "$sql" "$parameter" <<'PYTHON'
import sys, wire_client
print("refused" if wire_client.Connection().execute_statement(sys.argv[1], sys.argv[2:]).sqlstate else "ok")
PYTHON
  ) || fail_setup "the client failed"
  assert_one_of "$outcome: $(query_rows a "SELECT date(due_date) FROM issues")" "ok: 2026-03-01" "refused: "
done
