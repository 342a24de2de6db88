#!/usr/bin/env bash
# If two merges separate the same identical inserts, and one of them has an edit, the superseded value does not return as a third row.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE scores (id UUID, peak INTEGER MERGE MAX, CONTENT KEY id ON DUPLICATE KEEP)" \
  "INSERT INTO scores (peak) VALUES (1)"
run_command a branch topic
commit_sql a "INSERT INTO scores (peak) VALUES (50)"
run_command a switch topic
commit_sql a "INSERT INTO scores (peak) VALUES (50)"
run_command a branch edited
[ -n "${CONTROL:-}" ] || run_command a merge main
run_command a switch edited
commit_sql a "UPDATE scores SET peak = 7 WHERE peak = 50"
run_command a switch main
run_command a merge edited
run_command a merge topic
assert_one_of "$(query_rows a "SELECT peak FROM scores ORDER BY peak")" "1;7;50"
