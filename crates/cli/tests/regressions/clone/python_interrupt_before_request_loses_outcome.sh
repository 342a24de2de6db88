#!/usr/bin/env bash
# A timeout interrupts execute_on_remote while it pushes the clone's commits, before it has recorded its request. The agent closes its
# connection and syncs on a new one. That sync reports the script, which continues in the background.
# CONTROL=1 has no commit to push.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import anabranch" 2>/dev/null || { echo "requires the Python package; set PYTHON"; exit 77; }
require_idle_machine
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
[ -n "${CONTROL:-}" ] || commit_sql a "INSERT INTO t VALUES (2, 0)"
kill -STOP "${node_process_ids[1]}"
learned=$("${PYTHON:-python3}" - "${node_process_ids[1]}" <<'PYTHON'
import contextlib, os, signal, sys, anabranch
signal.signal(signal.SIGALRM, signal.default_int_handler)
with contextlib.closing(anabranch.connect("a", retry_timeout=120)) as first, contextlib.suppress(KeyboardInterrupt):
    signal.alarm(1)
    first.execute_on_remote("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n")
    sys.exit("the call was not interrupted")
second = anabranch.connect("a", retry_timeout=120)
os.kill(int(sys.argv[1]), signal.SIGCONT)
print([it["rows"][0]["n"] for it in second.sync().get("settled_scripts", [])])
second.execute_on_remote("SELECT 1")
PYTHON
) || fail_setup "the agent failed"
run_command a sync
assert_one_of "learned $learned of $(query_remote "SELECT n FROM t WHERE id = 1")" "learned [1] of 1"
