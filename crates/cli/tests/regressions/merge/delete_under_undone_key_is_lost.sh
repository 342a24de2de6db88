#!/usr/bin/env bash
# The delete of a row under its new key deletes the row or conflicts, if a concurrent resolution has undone that key update.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'one')" a b
push_sql a "UPDATE issues SET id = 5"
if [ -z "${CONTROL:-}" ]; then
  commit_sql b "UPDATE issues SET title = 'edited'"
  run_command b sync --on-conflict ours
fi
commit_sql a "DELETE FROM issues WHERE id = 5"
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT * FROM issues")" "ok: " "conflict: 1,edited"
