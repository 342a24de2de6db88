#!/usr/bin/env bash
# A key update in resolve --sql conflicts with concurrent writes and references to the former key, as one in a commit does.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, views INTEGER DEFAULT 0 MERGE SUM);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue INTEGER REFERENCES issues ON UPDATE CASCADE)" "" a b
push_sql a "INSERT INTO issues VALUES (3, 'theirs', 0)"
commit_sql b "INSERT INTO issues VALUES (3, 'ours', 0)"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync has no conflict"
# The merged row has the remote's values, so this keeps both issues.
keep_both="UPDATE issues SET id = 4 WHERE id = 3; INSERT INTO issues VALUES (3, 'ours', 0)"
if [ -z "${CONTROL:-}" ]; then
  run_command b resolve --sql "$keep_both"
else
  run_command b resolve --theirs
  commit_sql b "$keep_both"
fi
sync_clones b
commit_sql a "INSERT INTO comments VALUES ('on-theirs', 3); UPDATE issues SET views = views + 100 WHERE id = 3"
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT title, views, comments.id FROM issues LEFT JOIN comments ON issue = issues.id ORDER BY 1")" \
  "conflict: ours,0,;theirs,0," "ok: ours,0,;theirs,100,on-theirs"
