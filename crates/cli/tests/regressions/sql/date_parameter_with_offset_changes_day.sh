#!/usr/bin/env bash
# A date as JDBC's setDate sends it east of UTC (untyped, "2026-03-01 +01") is that day in a DATE column, or is refused.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
parameter="2026-03-01 +01"
[ "${CONTROL:-0}" != 1 ] || parameter="2026-03-01 +00"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, due_date DATE)" ""
start_serve a
outcome=$(python3 - "$parameter" <<'PYTHON'
import sys, wire_client
result = wire_client.Connection().execute_statement("INSERT INTO issues VALUES (1, $1)", sys.argv[1:])
print("refused" if result.sqlstate else "ok")
PYTHON
) || fail_setup "the client failed"
assert_one_of "$outcome: $(query_rows a "SELECT date(due_date) FROM issues")" "ok: 2026-03-01" "refused: "
