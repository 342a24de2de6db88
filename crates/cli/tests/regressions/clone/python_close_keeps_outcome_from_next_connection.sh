#!/usr/bin/env bash
# An agent handles an error in doubt by closing its connection and syncing on a new one, inside the `except` block. It learns the outcome.
# CONTROL=1 deletes the traceback first.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import anabranch" 2>/dev/null || { echo "requires the Python package; set PYTHON"; exit 77; }
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
for method in execute_on_remote claim; do
  stop_nodes KILL 1
  rm -f call_failed remote_is_back
  "${PYTHON:-python3}" - $method >>learned <<'PYTHON' &
import os, pathlib, sys, time, anabranch
database = anabranch.connect("a", author="ada", retry_timeout=0.2)
try:
    getattr(database, sys.argv[1])("UPDATE t SET n = n + 1 RETURNING n")
    sys.exit("the call did not fail")
except anabranch.Error as error:
    assert error.is_in_doubt, error
    if os.environ.get("CONTROL"):
        error.__traceback__ = None
    database.close()
    pathlib.Path("call_failed").touch()
    while not os.path.exists("remote_is_back"):
        time.sleep(0.05)
    report = anabranch.connect("a", author="ada", retry_timeout=60).sync()
print([it["rows"][0]["n"] for it in report.get("settled_scripts", []) + report.get("settled_claims", [])])
PYTHON
  agent_id=$!
  wait_until 60 test -e call_failed || fail_setup "$method did not end"
  start_cluster
  touch remote_is_back
  wait $agent_id || fail_setup "the agent failed"
done
assert_one_of "learned $(paste -sd ' ' learned) of $(query_remote "SELECT n FROM t")" "learned [1] [2] of 2"
