#!/usr/bin/env bash
# An undone swap of parents does not restore a child that a later commit deleted.
# CONTROL=1 moves the parents to free keys.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author INTEGER REFERENCES users ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'ada'), (2, 'bob'); INSERT INTO posts VALUES (1, 1)" a b
push_sql a "UPDATE users SET name = 'Ada' WHERE id = 1"
commit_sql b "UPDATE users SET id = 3${CONTROL:-} - id"
commit_sql b "DELETE FROM posts"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT count(*) FROM posts")" "ok: 0"
