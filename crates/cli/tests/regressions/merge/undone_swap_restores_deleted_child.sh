#!/usr/bin/env bash
# An undone swap of parents discards the later delete of a child that its cascade had written, and lists it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author INTEGER REFERENCES users ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'ada'), (2, 'bob'); INSERT INTO posts VALUES (1, 1)" a b
push_sql a "UPDATE users SET name = 'Ada' WHERE id = 1"
commit_sql b "UPDATE users SET id = 3 - id"
commit_sql b "DELETE FROM posts"
require_discards b "posts 1;posts 1 author;users 1;users 2" sync --on-conflict theirs
push_sql b "DELETE FROM posts"
assert_one_of "$(query_remote "SELECT count(*) FROM posts")" 0
