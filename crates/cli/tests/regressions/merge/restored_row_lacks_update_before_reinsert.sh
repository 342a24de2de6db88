#!/usr/bin/env bash
# A transaction increments a row, adds a child, deletes the row and inserts another one under its key. If the delete loses, the row returns with the increment.
# CONTROL=1 gives the new row another value.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, credit INTEGER MERGE SUM);
  CREATE TABLE tokens (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE CASCADE)" "INSERT INTO users VALUES (1, 'Ann', 0)" a b
push_sql a "UPDATE users SET credit = credit + 7; INSERT INTO tokens VALUES (8, 1); DELETE FROM users; INSERT INTO users VALUES (1, 'Bob', ${CONTROL:-0})"
commit_sql b "UPDATE users SET name = 'kept'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT * FROM users, tokens")" "ok: 1,kept,7,8,1"
