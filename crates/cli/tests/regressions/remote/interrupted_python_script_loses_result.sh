#!/usr/bin/env bash
# If Ctrl-C or another signal's exception interrupts execute_on_remote, the next sync has its result, as after a killed command.
# An agent that repeats the call "only if that prints no result" otherwise runs the script twice.
# CONTROL=1 ends the process in the signal handler instead.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import anabranch" 2>/dev/null || { echo "requires the Python package; set PYTHON"; exit 77; }
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)" a
kill -STOP "${node_process_ids[1]}"
"${PYTHON:-python3}" - "$binary" "${node_process_ids[1]}" >first_report <<'PYTHON' || fail_setup "the agent failed"
import json, os, signal, subprocess, sys, threading, time, anabranch
def interrupt_request():
    while not json.loads(subprocess.check_output([sys.argv[1], "-C", "a", "status", "--json"]))["request_in_doubt"]:
        time.sleep(0.05)
    os.kill(os.getpid(), signal.SIGINT)
signal.signal(signal.SIGINT, (lambda *_: os._exit(0)) if os.environ.get("CONTROL") else signal.default_int_handler)
database = anabranch.connect("a", retry_timeout=60)
threading.Thread(target=interrupt_request, daemon=True).start()
try:
    database.execute_on_remote("UPDATE issues SET owner = 'ada' WHERE owner IS NULL RETURNING id")
    sys.exit("the call was not interrupted")
except KeyboardInterrupt:
    os.kill(int(sys.argv[2]), signal.SIGCONT)
print(json.dumps(database.sync()))
PYTHON
kill -CONT "${node_process_ids[1]}"
"${PYTHON:-python3}" -c "import json, anabranch; print(json.dumps(anabranch.connect('a').sync()))" >second_report || fail_setup "the second agent failed"
rows=$(jq -c '[.settled_scripts[]?.rows[]]' first_report second_report | paste -sd ' ')
assert_one_of "owner $(query_remote "SELECT owner FROM issues"), reported $rows" 'owner ada, reported [{"id":1}]'"$([ -n "${CONTROL:-}" ] || echo ' []')"
