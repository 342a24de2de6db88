#!/usr/bin/env bash
# If a key update loses to a new child, the other cells that its commit wrote to that row are kept.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, views INTEGER MERGE SUM);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues ON UPDATE CASCADE)" "INSERT INTO issues VALUES ('a-1', 'old', 10)" a b
run_command a sql "UPDATE issues SET title = 'new', views = views + 100"
[ -z "${CONTROL:-}" ] || run_command a commit -m edit
push_sql a "UPDATE issues SET id = 'b-1'"
commit_sql b "INSERT INTO comments VALUES ('c-1', 'a-1')"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT title, views FROM issues")" "ok: new,110" "conflict: new,110"
