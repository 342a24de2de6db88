#!/usr/bin/env bash
# Promise (docs/merging.md): a new reference conflicts with a delete and a later insert, and the rows are not equal if a migration has replaced a column.
# CONTROL=1 gives the deleted row a value.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE grants (id INTEGER PRIMARY KEY, user_id INTEGER REFERENCES users)" \
  "INSERT INTO users VALUES (1, nullif('${CONTROL:+Ann}', ''))" a b
commit_sql b "INSERT INTO grants VALUES (1, 1)"
push_sql a "DELETE FROM users"
publish_migration a "ALTER TABLE users ADD COLUMN title TEXT; UPDATE users SET title = name; ALTER TABLE users DROP COLUMN name"
push_sql a "INSERT INTO users VALUES (1, 'Bob')"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT title FROM grants JOIN users ON users.id = user_id")" "conflict: "
