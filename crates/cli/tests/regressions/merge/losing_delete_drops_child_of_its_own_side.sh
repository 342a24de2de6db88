#!/usr/bin/env bash
# When a delete loses, its row returns with every child that it removed, also one that only the losing side had.
# CONTROL=1 gives the winning side that child too.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, comment_count INTEGER NOT NULL DEFAULT 0 MERGE SUM);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues ON DELETE CASCADE)" "" a b

# assert_restored_comment ID DELETER EDITOR POLICY: DELETER comments on the issue ID and deletes it, and EDITOR's title wins.
assert_restored_comment() {
  push_sql a "INSERT INTO issues VALUES ($1, 'old', 0)"
  sync_clones b
  commit_sql "$2" "INSERT INTO comments VALUES ($1, $1); UPDATE issues SET comment_count = comment_count + 1 WHERE id = $1"
  [ -z "${CONTROL:-}" ] || sync_clones "$2" "$3"
  commit_sql "$2" "DELETE FROM issues WHERE id = $1"
  commit_sql "$3" "UPDATE issues SET title = 'new' WHERE id = $1"
  sync_clones a
  assert_one_of "$(get_outcome b sync --on-conflict "$4"): $(query_remote "SELECT title, comment_count,
    (SELECT count(*) FROM comments WHERE issue_id = $1) FROM issues WHERE id = $1")" "ok: new,1,1"
}
assert_restored_comment 1 b a theirs
assert_restored_comment 2 a b ours
