#!/usr/bin/env bash
# Promise (docs/merging.md): a commit records the net change, and `ours` keeps a new child where ON UPDATE CASCADE gives it a valid reference.
# Cause: regression of 2638b9e. DELETED_PARENT stays on a row that was deleted and inserted again unchanged, so its later rename is a replacement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author TEXT REFERENCES users (login) ON UPDATE CASCADE ON DELETE CASCADE)" "INSERT INTO users VALUES (1, 'ada')" a b
push_sql a "INSERT INTO posts VALUES (1, 'ada')"
[ -n "${CONTROL:-}" ] || run_command b sql "DELETE FROM users; INSERT INTO users VALUES (1, 'ada'), (2, 'bob')"
commit_sql b "UPDATE users SET login = 'lovelace' WHERE id = 1"
try_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT author FROM posts")" lovelace ada
