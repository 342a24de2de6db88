#!/usr/bin/env bash
# A client of `serve` stops waiting for its script or claim, closes its connection and syncs on a new one. It learns the outcome,
# although the server sent that to the closed socket without an error. CONTROL=1 waits for the result.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
require_idle_machine
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
ANABRANCH_RETRY_TIMEOUT=2m start_serve a
learned=$("${PYTHON:-python3}" - "$binary" "${node_process_ids[1]}" <<'PYTHON'
import json, os, signal, subprocess, sys, time, psycopg
def run_command(*arguments):
    return json.loads(subprocess.run([sys.argv[1], "--json", "-C", "a", *arguments], check=True, stdout=subprocess.PIPE).stdout)
values = []
for mode, field in ("remote", "request_in_doubt"), ("claim", "claim_in_doubt"):
    os.kill(int(sys.argv[2]), signal.SIGSTOP)
    first = psycopg.connect(autocommit=True, options=f"-c commit_mode={mode}")
    first.pgconn.send_query(b"UPDATE t SET n = n + 1 RETURNING n")
    while not run_command("status")[field]:
        time.sleep(0.02)
    if os.environ.get("CONTROL"):
        os.kill(int(sys.argv[2]), signal.SIGCONT)
        values.append(int(first.pgconn.get_result().get_value(0, 0)))
    first.close()
    with psycopg.connect(autocommit=True) as second:
        second.pgconn.send_query(b"SELECT anabranch_sync()")
        os.kill(int(sys.argv[2]), signal.SIGCONT)
        report = json.loads(second.pgconn.get_result().get_value(0, 0))
        while second.pgconn.get_result():
            pass
    values += [it["rows"][0]["n"] for it in report.get("settled_scripts", []) + report.get("settled_claims", [])]
print(values)
PYTHON
) || fail_setup "the client failed"
assert_one_of "learned $learned of $(query_remote "SELECT n FROM t")" "learned [1, 2] of 2"
