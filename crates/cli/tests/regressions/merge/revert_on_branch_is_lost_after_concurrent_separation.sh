#!/usr/bin/env bash
# The revert of an edit takes effect or conflicts, if a merge into another branch has meanwhile moved the row to another content key.
# CONTROL=1 reverts before that merge.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE scores (id UUID, peak INTEGER, CONTENT KEY id ON DUPLICATE KEEP)" "" a
run_command a branch topic
commit_sql a "INSERT INTO scores (peak) VALUES (50)"
run_command a switch topic
commit_sql a "INSERT INTO scores (peak) VALUES (50)"
commit_sql a "UPDATE scores SET peak = 7"
run_command a switch main
[ -n "${CONTROL:-}" ] || run_command a merge topic
run_command a switch topic
[ "$(get_outcome a revert HEAD)" != conflict ] || exit 0
run_command a switch main
assert_one_of "$(get_outcome a merge topic): $(query_rows a "SELECT peak FROM scores ORDER BY peak")" "ok: 50;50" "conflict: 7;50"
