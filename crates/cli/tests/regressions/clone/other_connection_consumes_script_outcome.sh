#!/usr/bin/env bash
# After 08007 with commit_mode = remote, an agent that runs anabranch_sync(), and repeats its write only if that has no
# settled_scripts, applies the write once. That also holds if another agent on the same `serve` syncs first, as its hint says.
# CONTROL=1 leaves out the other agent.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL), (2, NULL)" a
ANABRANCH_RETRY_TIMEOUT=1s start_serve a
stop_nodes KILL 1
"${PYTHON:-python3}" - <<'PYTHON' &
import os, pathlib, time, psycopg
TAKE = "UPDATE issues SET owner = 'ada' WHERE id = (SELECT min(id) FROM issues WHERE owner IS NULL) RETURNING id"
ada, bob = (psycopg.connect(autocommit=True, options="-c commit_mode=remote") for _ in range(2))
try:
    ada.execute(TAKE)
except psycopg.Error as error:
    print(error.sqlstate, error)
pathlib.Path("write_failed").touch()
while not os.path.exists("remote_is_back"):
    time.sleep(0.05)
if not os.environ.get("CONTROL"):
    print("bob:", bob.execute("SELECT anabranch_sync()").fetchone()[0])
report = ada.execute("SELECT anabranch_sync()").fetchone()[0]
print("ada:", report)
if not report.get("settled_scripts"):
    ada.execute(TAKE)
PYTHON
agents_id=$!
wait_until 30 test -e write_failed || fail_setup "the write did not end"
start_cluster
touch remote_is_back
wait $agents_id || fail_setup "the agents failed"
assert_one_of "$(query_remote "SELECT id FROM issues WHERE owner = 'ada'")" 1
