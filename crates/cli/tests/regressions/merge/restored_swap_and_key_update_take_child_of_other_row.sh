#!/usr/bin/env bash
# Promise (docs/merging.md): a new reference conflicts if a key update, or its undoing, has given the key to another row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author INTEGER REFERENCES users ON UPDATE CASCADE ON DELETE CASCADE)" "INSERT INTO users VALUES (1, 'ada'), (2, 'bob')" a b
commit_sql b "INSERT INTO posts VALUES (1, 1)"
push_sql a "UPDATE users SET id = 3 - id"
run_command b sync --on-conflict ours
commit_sql a "UPDATE users SET $([ -n "${CONTROL:-}" ] && echo name || echo id) = 6 WHERE id = 1"
try_command a sync --on-conflict ours
assert_one_of "$(query_remote "SELECT name FROM posts JOIN users ON author = users.id")" ada ""
