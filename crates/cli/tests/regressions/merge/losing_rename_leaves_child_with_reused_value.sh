#!/usr/bin/env bash
# If two clones rename a parent differently and give its former UNIQUE value to another row, its existing child stays with it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT);
  CREATE TABLE posts (id TEXT PRIMARY KEY, author TEXT REFERENCES users (login) ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'alex', 'Alex Adams'), (2, 'alex2', 'Alex Brown')" a b
push_sql a "INSERT INTO posts VALUES ('by-adams', 'alex')"
[ -z "${CONTROL:-}" ] || sync_clones b
push_sql a "UPDATE users SET login = 'adams' WHERE id = 1; UPDATE users SET login = 'alex' WHERE id = 2"
commit_sql b "UPDATE users SET login = 'a.adams' WHERE id = 1; UPDATE users SET login = 'alex' WHERE id = 2"
get_outcome b sync --on-conflict ours >/dev/null
assert_one_of "$(query_remote "SELECT posts.id, name FROM posts JOIN users ON author = login")" "" "by-adams,Alex Adams"
