#!/usr/bin/env bash
# The shell runs every line that arrives at once, as from typing ahead or from a paste without bracketed paste mode.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
create_local_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER)" "INSERT INTO accounts VALUES (1, 100), (2, 100)"
python3 - "$binary" "${CONTROL:-0}" <<'PYTHON' || fail_setup "the shell did not show the expected prompt"
import sys, shell_terminal
shell = shell_terminal.Shell(sys.argv[1], "a")
shell.send_keys("BEGIN;\r")
assert shell.wait_for_output("main*> ")
lines = ["UPDATE accounts SET balance = 95 WHERE id = 1;\r", "UPDATE accounts SET balance = 105 WHERE id = 2;\r"]
for keys in lines if sys.argv[2] == "1" else ["".join(lines)]:
    shell.send_keys(keys)
    assert shell.wait_for_output("Changed 1 row") and shell.wait_for_output("main*> ")
shell.send_keys("COMMIT;\r")
assert shell.wait_for_output("main> ")
PYTHON
assert_one_of "$(query_rows a "SELECT balance FROM accounts ORDER BY id")" "95;105"
