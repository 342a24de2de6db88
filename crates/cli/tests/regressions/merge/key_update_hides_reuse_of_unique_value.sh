#!/usr/bin/env bash
# A child does not pass to the row that took its parent's UNIQUE value, also if that row's primary key is then updated.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT);
  CREATE TABLE posts (id TEXT PRIMARY KEY, author TEXT REFERENCES users (login) ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'alex', 'Alex Adams'), (2, 'alex2', 'Alex Brown')" a b
commit_sql b "INSERT INTO posts VALUES ('by-adams', 'alex')"
push_sql a "UPDATE users SET login = 'adams' WHERE id = 1; UPDATE users SET login = 'alex' WHERE id = 2"
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE users SET id = 3 WHERE id = 2"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT posts.id, name FROM posts JOIN users ON author = login")" "conflict: " "ok: by-adams,Alex Adams"
