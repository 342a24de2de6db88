#!/usr/bin/env bash
# CONTROL=1 leaves out the second separation.
# If two merges separate the same identical inserts, and one of them has the revert of an edit, the edit stays reverted.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE scores (id UUID, peak INTEGER, CONTENT KEY id ON DUPLICATE KEEP)" \
  "INSERT INTO scores (peak) VALUES (1)"
run_command a branch topic
commit_sql a "INSERT INTO scores (peak) VALUES (50)"
run_command a switch topic
commit_sql a "INSERT INTO scores (peak) VALUES (50)"
commit_sql a "UPDATE scores SET peak = 7 WHERE peak = 50"
run_command a branch reverted
[ -n "${CONTROL:-}" ] || run_command a merge main
run_command a switch reverted
run_command a revert HEAD
run_command a switch main
run_command a merge reverted
assert_one_of "$(get_outcome a merge topic): $(query_rows a "SELECT peak FROM scores ORDER BY peak")" "ok: 1;50;50" "conflict: 1;50;50"
