#!/usr/bin/env bash
# A client of `serve` sends a write and a query without waiting between them, then closes its connection and syncs on a new one.
# It learns the outcome of the write.
# CONTROL=1 leaves out the query.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
require_idle_machine
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
ANABRANCH_RETRY_TIMEOUT=2m start_serve a
learned=$("${PYTHON:-python3}" - "$binary" "${node_process_ids[1]}" <<'PYTHON'
import json, os, signal, subprocess, sys, time, psycopg
values = []
for mode, field in ("remote", "request_in_doubt"), ("claim", "claim_in_doubt"):
    os.kill(int(sys.argv[2]), signal.SIGSTOP)
    first = psycopg.connect(autocommit=True, options=f"-c commit_mode={mode}")
    first.pgconn.enter_pipeline_mode()
    for sql in [b"UPDATE t SET n = n + 1 RETURNING n", b"SELECT n FROM t"][: 1 if os.environ.get("CONTROL") else 2]:
        first.pgconn.send_query_params(sql, None)
        first.pgconn.pipeline_sync()
    while not json.loads(subprocess.check_output([sys.argv[1], "--json", "-C", "a", "status"]))[field]:
        time.sleep(0.02)
    first.close()
    os.kill(int(sys.argv[2]), signal.SIGCONT)
    with psycopg.connect(autocommit=True) as second:
        report = second.execute("SELECT anabranch_sync()").fetchone()[0]
    values += [it["rows"][0]["n"] for it in report.get("settled_scripts", []) + report.get("settled_claims", [])]
print(values)
PYTHON
) || fail_setup "the client failed"
assert_one_of "learned $learned of $(query_remote "SELECT n FROM t")" "learned [1, 2] of 2"
