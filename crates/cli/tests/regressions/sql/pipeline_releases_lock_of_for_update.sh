#!/usr/bin/env bash
# FOR UPDATE holds the clone's lock until its transaction ends, also in a pipeline or an executemany that has begun with a write.
# CONTROL=1 leaves out the first write.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
require_idle_machine
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY); CREATE TABLE leases (owner TEXT); CREATE TABLE attempts (owner TEXT)" "INSERT INTO issues VALUES (1)"
start_serve a
"${PYTHON:-python3}" - <<'PYTHON' || fail_setup "the clients failed"
import os, threading, psycopg
first, second = psycopg.connect(autocommit=True), psycopg.connect(autocommit=True)
def count_leases(connection):
    connection.execute("SELECT * FROM issues WHERE id = 1 FOR UPDATE").fetchall()
    return connection.execute("SELECT count(*) FROM leases").fetchone()[0]
def run_second():
    with second.transaction():
        if count_leases(second) == 0:
            second.execute("INSERT INTO leases VALUES ('bob')")
thread = threading.Thread(target=run_second)
with first.pipeline():
    if not os.environ.get("CONTROL"):
        first.execute("INSERT INTO attempts VALUES ('ada')")
    lease_count = count_leases(first)
    thread.start()
    thread.join(4)
    if lease_count == 0:
        first.execute("INSERT INTO leases VALUES ('ada')")
thread.join()
PYTHON
assert_query_result "SELECT owner FROM leases ORDER BY owner" ada
