#!/usr/bin/env bash
# Promise (merging.md#limits): against a retired delete, `ours` "is refused if the delete's `ON DELETE` actions changed a child that the
# winner has". It succeeds without that child if a later, unrelated row has taken the child's key.
# Cause: check_retired_actions skips a child that has any write at a live version, even the insert of another row.
# CONTROL=1 gives the new comment another key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues (id) VALUES (1), (2); INSERT INTO comments VALUES (1, 1)" a b
publish_migration a "CREATE TABLE unrelated (id INTEGER)"
sync_clones a
commit_sql b "DELETE FROM issues WHERE id = 1"
run_command b migrate
push_sql b "INSERT INTO comments VALUES (1${CONTROL:+0}, 2)"
run_command b remote retire-version 1
commit_sql a "UPDATE issues SET title = 'new' WHERE id = 1"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_rows a "SELECT count(*) FROM comments WHERE issue = 1")" "ok: 1" "conflict: 1"
