#!/usr/bin/env bash
# An expression that starts with a call is not named after it, so a driver that keys rows by name keeps the value of the call.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
sql="SELECT count(*), count(*) - count(owner) FROM issues"
[ "${CONTROL:-0}" != 1 ] || sql="SELECT count(*), (count(*) - count(owner)) FROM issues"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, 'ada'), (2, 'bob'), (3, NULL)"
start_serve a
actual=$(python3 - "$sql" <<'PYTHON'
import sys, wire_client
result = wire_client.Connection().run_query(sys.argv[1])
print(dict(zip(result.column_names, result.rows[0]))["count"])
PYTHON
) || fail_setup "the client failed"
assert_one_of "$actual" 3
