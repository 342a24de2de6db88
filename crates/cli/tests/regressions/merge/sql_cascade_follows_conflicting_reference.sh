#!/usr/bin/env bash
# A cascade of `resolve --sql` does not move a child whose reference is in conflict, because its key has passed to another row.
# CONTROL=1 does not update the key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id INTEGER REFERENCES issues ON UPDATE CASCADE, body TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
push_sql a "UPDATE issues SET id = 2; INSERT INTO issues VALUES (1, 'new')"
commit_sql b "INSERT INTO comments VALUES ('c', 1, NULL)"
require_stop b "foreign_key comments c"
try_command b resolve --sql "UPDATE comments SET body = 'checked'; UPDATE issues SET id = 3 WHERE id = 1 AND ${CONTROL:-0} = 0"
assert_one_of "$(query_rows b "SELECT title FROM comments JOIN issues ON issues.id = issue_id")" old
