#!/usr/bin/env bash
# Undoing the delete of a parent restores its cascaded children, but not a child that the commit deleted directly.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES ('a-1', 'old'); INSERT INTO comments VALUES ('c-1', 'a-1'), ('spam', 'a-1')" a b
run_command a sql "DELETE FROM comments WHERE id = 'spam'"
[ -z "${CONTROL:-}" ] || run_command a commit -m "Delete spam"
push_sql a "DELETE FROM issues"
commit_sql b "UPDATE issues SET title = 'new'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT id FROM comments")" "ok: c-1" "conflict: "
