#!/usr/bin/env bash
# While the remote is slow, the script or claim of a client of `serve` waits behind those of others. The client closes its connection and
# syncs on a new one. That sync reports the write, which takes effect.
# CONTROL=1 leaves out the other clients.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
require_idle_machine
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0), (2, 0)" a
ANABRANCH_RETRY_TIMEOUT=2m start_serve a
learned=$("${PYTHON:-python3}" - "${node_process_ids[1]}" <<'PYTHON'
import os, signal, sys, time, psycopg
def send_write(user, mode, key, prefix=""):
    connection = psycopg.connect(user=user, autocommit=True, options=f"-c commit_mode={mode}")
    connection.pgconn.send_query(f"{prefix}UPDATE t SET n = n + 1 WHERE id = {key} RETURNING n".encode())
    time.sleep(0.3)
    return connection
values = []
for mode, other_count, prefix in ("remote", 4, ""), ("claim", 1, ""), ("claim", 1, "SELECT n FROM t; "):
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    others = [send_write("bob", mode, 2) for _ in range(0 if os.environ.get("CONTROL") else other_count)]
    send_write("ada", mode, 1, prefix).close()
    with psycopg.connect(user="ada", autocommit=True) as second:
        os.kill(int(sys.argv[1]), signal.SIGCONT)
        report = second.execute("SELECT anabranch_sync()").fetchone()[0]
    for other in others:
        while other.pgconn.get_result():
            pass
    values += [it["rows"][0]["n"] for it in report.get("settled_scripts", []) + report.get("settled_claims", [])]
print(values)
PYTHON
) || fail_setup "the client failed"
assert_one_of "learned $learned of $(query_remote "SELECT n FROM t WHERE id = 1")" "learned [1, 2, 3] of 3"
