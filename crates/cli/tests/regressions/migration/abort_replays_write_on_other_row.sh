#!/usr/bin/env bash
# migrate abort does not replay writes to a row whose key it skips onto another row with that key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue INTEGER REFERENCES issues)" "INSERT INTO issues VALUES (1, 'old', NULL)" a
apply_migration a "ALTER TABLE issues ADD COLUMN state TEXT"
# The abort skips this commit, because it writes the new column.
commit_sql a "UPDATE issues SET id = 2; INSERT INTO issues VALUES (${CONTROL:+1}1, 'new', NULL, 'open')"
commit_sql a "UPDATE issues SET owner = 'ada' WHERE title = 'new'; INSERT INTO comments SELECT 'on-new', id FROM issues WHERE title = 'new'"
run_command a migrate abort
sync_clones a
assert_one_of "$(query_remote "SELECT owner, comments.id FROM issues LEFT JOIN comments ON issue = issues.id WHERE title = 'old'")" ","
