#!/usr/bin/env bash
# `ours` lists the other side's new child as discarded, if we have renamed its parent after deleting and inserting it unchanged.
# CONTROL=1 leaves out that reload.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author TEXT REFERENCES users (login) ON UPDATE CASCADE ON DELETE CASCADE)" "INSERT INTO users VALUES (1, 'ada')" a b
push_sql a "INSERT INTO posts VALUES (1, 'ada')"
[ -n "${CONTROL:-}" ] || run_command b sql "DELETE FROM users; INSERT INTO users VALUES (1, 'ada'), (2, 'bob')"
commit_sql b "UPDATE users SET login = 'lovelace' WHERE id = 1"
require_discards b "posts 1" sync --on-conflict ours
push_sql b "INSERT INTO posts SELECT 1, login FROM users WHERE id = 1"
assert_one_of "$(query_remote "SELECT author FROM posts")" lovelace
