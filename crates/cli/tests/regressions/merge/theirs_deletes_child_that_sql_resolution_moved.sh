#!/usr/bin/env bash
# resolve --theirs keeps a child that an earlier resolve --sql has moved from the losing row to another parent.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues)" "INSERT INTO issues VALUES ('a-1', 'old')" a b
push_sql a "INSERT INTO issues VALUES ('a-2', 'theirs')"
commit_sql b "INSERT INTO issues VALUES ('a-2', 'ours'); INSERT INTO comments VALUES ('c-1', 'a-2')"
move_sql="INSERT INTO issues VALUES ('a-3', 'ours'); UPDATE comments SET issue = 'a-3' WHERE id = 'c-1'"
[ -z "${CONTROL:-}" ] || commit_sql b "$move_sql"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync has no conflict"
[ -n "${CONTROL:-}" ] || run_command b resolve --sql "$move_sql"
assert_one_of "$(get_outcome b resolve --theirs): $(query_rows b "SELECT * FROM comments")" "ok: c-1,a-3" "conflict: c-1,a-2"
