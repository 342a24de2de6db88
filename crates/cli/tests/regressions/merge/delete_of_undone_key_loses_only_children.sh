#!/usr/bin/env bash
# A delete of a renamed row, whose key update another clone's resolution has undone, deletes the row and its children, or neither.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues ON UPDATE CASCADE ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES ('a-1', 'one'); INSERT INTO comments VALUES ('c-1', 'a-1')" a b c
commit_sql a "UPDATE issues SET title = 'edited'"
push_sql c "UPDATE issues SET id = 'b-1'"
sync_clones b
commit_sql b "DELETE FROM issues WHERE id = 'b-1'"
run_command a sync --on-conflict "$([ -z "${CONTROL:-}" ] && echo ours || echo theirs)"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT issues.id, comments.id FROM issues LEFT JOIN comments ON issue = issues.id")" \
  "ok: " "ok: a-1,c-1" "conflict: a-1,c-1"
