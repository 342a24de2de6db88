#!/usr/bin/env bash
# After 08007 with commit_mode = claim, the claimant's anabranch_sync() fails if the claim is lost. That also holds if another
# connection has written with commit_mode = sync meanwhile, whose automatic sync has no reader for the outcome.
# CONTROL=1 leaves out the other connection.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)" a b
push_sql b "UPDATE issues SET owner = 'bob'"
ANABRANCH_RETRY_TIMEOUT=1s start_serve a
stop_nodes KILL 1
"${PYTHON:-python3}" - >outcome <<'PYTHON' &
import os, pathlib, sys, time, psycopg
def try_statement(connection, sql):
    try:
        cursor = connection.execute(sql)
        print(sql, "->", cursor.description and cursor.fetchall(), file=sys.stderr)
        return True
    except psycopg.Error as error:
        print(sql, "->", error.sqlstate, error, file=sys.stderr)
        return False
claimant, writer = (psycopg.connect(autocommit=True, options=f"-c commit_mode={mode}") for mode in ("claim", "sync"))
assert not try_statement(claimant, "UPDATE issues SET owner = 'ada' WHERE id = 1 AND owner IS NULL")
pathlib.Path("claim_failed").touch()
while not os.path.exists("remote_is_back"):
    time.sleep(0.05)
if not os.environ.get("CONTROL"):
    try_statement(writer, "INSERT INTO issues VALUES (2, NULL)")
print("success" if try_statement(claimant, "SELECT anabranch_sync()") else "failure")
PYTHON
agents_id=$!
wait_until 30 test -e claim_failed || fail_setup "the claim did not end"
start_cluster
touch remote_is_back
wait $agents_id || fail_setup "the agents failed"
assert_one_of "owner $(query_remote "SELECT owner FROM issues WHERE id = 1"), $(<outcome) for ada" "owner bob, failure for ada"
