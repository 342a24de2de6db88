#!/usr/bin/env bash
# A DELETE that Ctrl-C cancels while it waits for the clone's lock deletes nothing.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1), (2)"
python3 - "$binary" "${CONTROL:-0}" <<'PYTHON' || fail_setup "a shell did not show the expected prompt"
import sys, time, shell_terminal
shell, other_writer = (shell_terminal.Shell(sys.argv[1], "a") for _ in range(2))
if sys.argv[2] == "1":
    # This statement is slow because it computes, not because it waits.
    series = "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT 1 FROM series)"
    shell.send_keys(f"DELETE FROM issues WHERE id IN ({series} SELECT i FROM series);\r")
else:
    other_writer.send_keys("BEGIN; SELECT anabranch_commit('Hold the lock');\r")
    assert other_writer.wait_for_output("main*> ")
    shell.send_keys("DELETE FROM issues;\r")
assert shell.wait_for_output("\n")
time.sleep(2)
shell.send_keys("\x03")
time.sleep(1)
other_writer.send_keys("ROLLBACK;\r")
assert shell.wait_for_output("main> ")
PYTHON
assert_one_of "$(query_rows a "SELECT id FROM issues")" "1;2"
