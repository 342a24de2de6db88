#!/usr/bin/env bash
# `branch -d` keeps the last copy of a branch that another user has deleted on the remote.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a b
run_command b switch -c triage
push_sql b "INSERT INTO issues VALUES (2)"
run_command b switch main
[ -n "${CONTROL:-}" ] || run_command a remote delete-branch triage
try_command b branch -d triage
assert_one_of "$(get_outcome b switch triage): $(query_rows b "SELECT id FROM issues")" "ok: 1;2"
