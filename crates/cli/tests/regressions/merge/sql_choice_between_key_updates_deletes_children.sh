#!/usr/bin/env bash
# Deleting the remote's copy of a row whose key both sides updated keeps the children of the surviving copy.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues ON UPDATE CASCADE ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES ('a-1', 'one'); INSERT INTO comments VALUES ('c-1', 'a-1')" a b
push_sql a "UPDATE issues SET id = 'theirs'"
commit_sql b "UPDATE issues SET id = 'ours'"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync has no conflict"
losing_key=${CONTROL:+ours}
get_outcome b resolve --sql "DELETE FROM issues WHERE id = '${losing_key:-theirs}'" >/dev/null
get_outcome b sync >/dev/null
assert_one_of "$(query_remote "SELECT title, comments.id FROM issues LEFT JOIN comments ON issue = issues.id")" "one,c-1"
