#!/usr/bin/env bash
# If two copies of a clone commit its uncommitted insert, later writes of either copy reach only the row that their author saw, or conflict.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, role TEXT);
  CREATE TABLE grants (name TEXT PRIMARY KEY, user_id INTEGER REFERENCES users)" "INSERT INTO users VALUES (1, 'Ann', NULL)" a
run_command a sql "INSERT INTO users VALUES (2, 'Bob', NULL)"
[ -z "${CONTROL:-}" ] || run_command a commit -m edit
cp -a a b
push_sql a "DELETE FROM users WHERE name = 'Bob'; INSERT INTO users VALUES (2, 'Cy', NULL)"
run_command b commit -m edit
commit_sql b "UPDATE users SET role = 'admin' WHERE name = 'Bob'; INSERT INTO grants SELECT 'deploy', id FROM users WHERE name = 'Bob'"
try_command b sync
try_command b sync
assert_one_of "$(query_remote "SELECT users.name, role, grants.name FROM users LEFT JOIN grants ON user_id = id WHERE id = 2")" "Cy,,"
