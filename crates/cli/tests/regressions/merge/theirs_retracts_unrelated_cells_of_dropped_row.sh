#!/usr/bin/env bash
# When a late update would make a migration drop its row, `theirs` retracts that update and delivers the writes to the row's other cells.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, state TEXT, title TEXT, views INTEGER NOT NULL MERGE SUM)" \
  "INSERT INTO issues VALUES (1, 'open', 'old', 0)" a b
# In the control, the update of state loses an ordinary cell conflict.
if [ -n "${CONTROL:-}" ]; then
  push_sql a "UPDATE issues SET state = 'started'"
  push_sql a "UPDATE issues SET state = 'open'"
  publish_migration a "ALTER TABLE issues ADD COLUMN note TEXT"
else
  publish_migration a "DELETE FROM issues WHERE state = 'closed'"
fi
commit_sql b "UPDATE issues SET title = 'new', views = views + 5"
commit_sql b "UPDATE issues SET state = 'closed'"
assert_one_of "$(deliver_commits b --on-conflict theirs): $(query_remote "SELECT state, title, views FROM issues")" "ok: open,new,5"
