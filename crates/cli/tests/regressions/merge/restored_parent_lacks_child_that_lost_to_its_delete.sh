#!/usr/bin/env bash
# A child that has lost to a delete is listed as discarded, and does not return when that delete loses. It can be inserted again.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES (1); INSERT INTO comments VALUES (1, 1)" a b
commit_sql a "DELETE FROM issues"
commit_sql b "INSERT INTO comments VALUES (2, 1)"
run_command b sync
require_discards a "comments 2" sync --on-conflict ours
commit_sql b "INSERT INTO comments VALUES (3, 1)"
require_discards b "comments 1;issues 1" sync --on-conflict ours
push_sql b "INSERT INTO comments VALUES (2, 1)"
assert_one_of "$(query_remote "SELECT id FROM comments")" "1;2;3"
