#!/usr/bin/env bash
# Statements that follow a .commit line in one bracketed paste run or are refused. They are no part of its message.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" ""
run_command a sql "INSERT INTO issues VALUES (1)"
python3 - "$binary" "${CONTROL:-0}" <<'PYTHON' || fail_setup "the shell did not show the expected prompt"
import sys, shell_terminal
shell = shell_terminal.Shell(sys.argv[1], "a")
lines = ".commit Add 1\rINSERT INTO issues VALUES (2);"
shell.send_keys((lines if sys.argv[2] == "1" else f"\x1b[200~{lines}\x1b[201~") + "\r")
shell.send_keys("SELECT 'fini' || 'shed';\r")
assert shell.wait_for_output("finished")
PYTHON
assert_one_of "$(query_rows a "SELECT message FROM anabranch_log"): $(query_rows a "SELECT id FROM issues")" "Add 1: 1;2" ": 1"
