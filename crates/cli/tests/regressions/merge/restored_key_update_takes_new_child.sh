#!/usr/bin/env bash
# A new child conflicts with a resolution that restores the move of another row to the key of its parent.
# CONTROL=1 leaves the move undone.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author INTEGER REFERENCES users)" "INSERT INTO users VALUES (1, 'ada', NULL)" a b
push_sql a "UPDATE users SET id = 2"
commit_sql b "INSERT INTO users VALUES (2, 'bob', NULL)"
run_command b sync --on-conflict ours
[ -n "${CONTROL:-}" ] || commit_sql a "UPDATE users SET note = 'edited'"
run_command a sync --on-conflict ours
commit_sql b "INSERT INTO posts VALUES (1, 2)"
assert_one_of "$(get_outcome b sync): $(query_rows b "SELECT name FROM posts JOIN users ON author = users.id")" "ok: bob" "conflict: bob"
