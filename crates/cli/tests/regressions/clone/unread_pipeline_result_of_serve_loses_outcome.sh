#!/usr/bin/env bash
# A client of `serve` pipelines two scripts and is killed with both results unread in its socket. The sync of its next connection reports both.
# Cause: `serve` writes the receipt when its write to the socket succeeds. CONTROL=1 reads the results.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
start_serve a
"${PYTHON:-python3}" - >learned <<'PYTHON' || fail_setup "the client failed"
import os, socket, time, psycopg
connection = psycopg.connect(autocommit=True, options="-c commit_mode=remote", sslmode="disable")
stream = socket.socket(fileno=os.dup(connection.pgconn.socket))
stream.setblocking(True)

def wait_for_results(count):
    while stream.recv(1 << 16, socket.MSG_PEEK).count(b"Z\0\0\0\x05I") < count:
        time.sleep(0.01)

connection.pgconn.enter_pipeline_mode()
for count in 1, 2:
    connection.pgconn.send_query_params(b"UPDATE t SET n = n + 1 RETURNING n", None)
    connection.pgconn.pipeline_sync()
    wait_for_results(count)
if os.environ.get("CONTROL"):
    # Each statement yields its rows, the end of its results, and the result of its Sync.
    for result in [connection.pgconn.get_result() for _ in range(6)][::3]:
        print(int(result.get_value(0, 0)), flush=True)
os._exit(0)
PYTHON
psql -XAtc "SELECT anabranch_sync()" >report || fail_setup "the sync failed"
jq '.settled_scripts[]?.rows[0].n' report >>learned
assert_one_of "learned $(jq -sc sort learned) of $(query_remote "SELECT n FROM t")" "learned [1,2] of 2"
