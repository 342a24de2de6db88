#!/usr/bin/env bash
# A client of `serve` is killed after its driver has taken the result of a script from the socket, and before the program has it.
# A proxy that loses the reply has the same effect. The sync of the client's next connection reports the script.
# Cause: `serve` writes the receipt when its write to the socket succeeds. CONTROL=1 reads the result.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
start_serve a
"${PYTHON:-python3}" - >learned <<'PYTHON' || fail_setup "the client failed"
import os, select, psycopg
connection = psycopg.connect(autocommit=True, options="-c commit_mode=remote")
connection.pgconn.send_query(b"UPDATE t SET n = n + 1 RETURNING n")
select.select([connection.pgconn.socket], [], [])
connection.pgconn.consume_input()
if os.environ.get("CONTROL"):
    print(int(connection.pgconn.get_result().get_value(0, 0)), flush=True)
os._exit(0)
PYTHON
psql -XAtc "SELECT anabranch_sync()" >report || fail_setup "the sync failed"
jq '.settled_scripts[]?.rows[0].n' report >>learned
assert_one_of "learned [$(sort -u learned)] of $(query_remote "SELECT n FROM t")" "learned [1] of 1"
