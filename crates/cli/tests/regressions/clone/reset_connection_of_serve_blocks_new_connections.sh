#!/usr/bin/env bash
# A client of `serve` is killed with an unread result while another connection holds the clone's lock. A new connection of that user can still read.
# CONTROL=1 reads the result.
. "$(dirname "$0")/../common.sh"
require_idle_machine
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
start_serve a
"${PYTHON:-python3}" - >outcome <<'PYTHON' || fail_setup "the client failed"
import os, select, psycopg
connection = psycopg.connect(autocommit=True, options="-c commit_mode=remote")
connection.pgconn.send_query(b"UPDATE t SET n = n + 1 RETURNING n")
select.select([connection.pgconn.socket], [], [])
if os.environ.get("CONTROL"):
    connection.pgconn.get_result()
other = psycopg.connect(autocommit=True)
other.execute("BEGIN IMMEDIATE")
os.dup2(os.open(os.devnull, os.O_RDWR), connection.pgconn.socket)
try:
    print(psycopg.connect(autocommit=True, connect_timeout=10).execute("SELECT count(*) FROM t").fetchone()[0], flush=True)
except psycopg.OperationalError as error:
    print(error, flush=True)
os._exit(0)
PYTHON
assert_one_of "$(<outcome)" 1
