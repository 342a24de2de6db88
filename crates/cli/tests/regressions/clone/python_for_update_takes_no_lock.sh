#!/usr/bin/env bash
# Without autocommit, SELECT ... FOR UPDATE in the Python package excludes other writers until commit(), or is refused.
# CONTROL=1 runs BEGIN first.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import anabranch" 2>/dev/null || { echo "requires the package anabranch; set PYTHON"; exit 77; }
require_programs strace
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, views INTEGER)" "INSERT INTO issues VALUES (1, 0)"
"${PYTHON:-python3}" - <<'PYTHON' &
import os, pathlib, time, anabranch
try:
    with anabranch.connect("a") as database:
        if os.environ.get("CONTROL"):
            database.execute("BEGIN")
        [(views,)] = database.execute("SELECT views FROM issues WHERE id = 1 FOR UPDATE")
        pathlib.Path("row_is_read").touch()
        while not os.path.exists("may_write"):
            time.sleep(0.05)
        database.execute("UPDATE issues SET views = ? WHERE id = 1", [views + 1])
finally:
    pathlib.Path("row_is_read").touch()
PYTHON
agent_id=$!
wait_until 30 test -e row_is_read || fail_setup "the query did not end"
INCREMENT="UPDATE issues SET views = views + 100"
outcome=$(try_without_waiting a sql "$INCREMENT")
touch may_write
wait $agent_id && expected=101 || expected=100
[ "$outcome" = ok ] || run_command a sql "$INCREMENT"
assert_query_result "SELECT views FROM issues" $expected
