#!/usr/bin/env bash
# Two clones that save one row by a delete and an equal insert do not double its unchanged MERGE SUM cell.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, state TEXT, views INTEGER NOT NULL DEFAULT 0 MERGE SUM)" \
  "INSERT INTO issues VALUES (1, 'open', 10)" a b
save="DELETE FROM issues WHERE id = 1; INSERT INTO issues VALUES (1, 'closed', 10)"
commit_sql b "$save"
push_sql a "$save"
require_stop b "existence issues 1"
require_discards b "issues 1" sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT state, views FROM issues")" closed,10
