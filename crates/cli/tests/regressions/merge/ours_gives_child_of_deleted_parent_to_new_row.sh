#!/usr/bin/env bash
# A child of a deleted row does not follow the UNIQUE value of the row that the same commit inserts with its key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author TEXT REFERENCES users (login) ON UPDATE CASCADE ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, 'ada')" a b
push_sql a "INSERT INTO posts VALUES (1, 'ada')"
run_command b sql "DELETE FROM users WHERE login = 'ada'" ${CONTROL:+--commit edit}
commit_sql b "INSERT INTO users VALUES (1, 'bob')"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT author FROM posts")" "ok: " "conflict: ada"
