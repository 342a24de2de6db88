#!/usr/bin/env bash
# A client of `serve` is killed with an unread result while another connection holds the clone's lock for over a minute. A later sync reports the script.
# Cause: `serve` writes the receipt when its write to the socket succeeds. CONTROL=1 reads the result and releases the lock after 2 s.
. "$(dirname "$0")/../common.sh"
require_idle_machine
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
start_serve a
"${PYTHON:-python3}" - >learned <<'PYTHON' || fail_setup "the client failed"
import os, select, time, psycopg
connection = psycopg.connect(autocommit=True, options="-c commit_mode=remote")
connection.pgconn.send_query(b"UPDATE t SET n = n + 1 RETURNING n")
select.select([connection.pgconn.socket], [], [])
if os.environ.get("CONTROL"):
    print(int(connection.pgconn.get_result().get_value(0, 0)), flush=True)
other = psycopg.connect(autocommit=True, user="other")
other.execute("BEGIN IMMEDIATE")
os.dup2(os.open(os.devnull, os.O_RDWR), connection.pgconn.socket)
for _ in range(2 if os.environ.get("CONTROL") else 64):
    time.sleep(1)
    other.execute("SELECT 1")
other.execute("COMMIT")
os._exit(0)
PYTHON
psql -XAtc "SELECT anabranch_sync()" >report || fail_setup "the sync failed"
jq '.settled_scripts[]?.rows[0].n' report >>learned
assert_one_of "learned $(jq -sc . learned) of $(query_remote "SELECT n FROM t")" "learned [1] of 1"
