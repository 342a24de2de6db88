#!/usr/bin/env bash
# After `theirs` on a row that both sides inserted, the winner's next update of the cell merges.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, views INTEGER NOT NULL DEFAULT 0 MERGE SUM)" "" a b
push_sql a "INSERT INTO issues VALUES (1, NULL, 1)"
push_sql a "UPDATE issues SET title = 'first'"
commit_sql b "INSERT INTO issues VALUES (1, NULL, $([ -n "${CONTROL:-}" ] && echo 0 || echo 1))"
run_command b sync --on-conflict theirs
commit_sql a "UPDATE issues SET title = 'second'"
assert_one_of "$(get_outcome a sync)" ok
