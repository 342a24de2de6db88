#!/usr/bin/env bash
# Promise (merging.md): a resolution that restores a row also restores "the children that the winning side has".
# Cause: Choice::list_restored_children handles only a restored insert, not a retracted delete. A child that an earlier
# resolution retracted in favor of that delete stays retracted, although the delete has now lost and the winner has the child.
# `theirs` does the same: `merge origin/main --on-conflict theirs` and then `sync --on-conflict theirs` on a shared branch.
# CONTROL=1 leaves the first comment unpushed, so that no earlier resolution retracts it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES (1); INSERT INTO comments VALUES (1, 1)" a b
commit_sql a "DELETE FROM issues"
commit_sql b "INSERT INTO comments VALUES (2, 1)"
[ -n "${CONTROL:-}" ] || run_command b sync
run_command a sync --on-conflict ours
commit_sql b "INSERT INTO comments VALUES (3, 1)"
run_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT id FROM comments")" "1;2;3"
