#!/usr/bin/env bash
# If `resolve --sql` gives a child another primary key, the child does not pass to the row that has taken its parent's UNIQUE value.
# CONTROL=1 leaves the child's key as it is.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login), role TEXT)" \
  "INSERT INTO users VALUES (1, 'sam', 'Samuel'), (2, 'sam2', 'Samantha')" a b
push_sql a "UPDATE users SET login = 'samuel', name = 'Samuel A.' WHERE id = 1; UPDATE users SET login = 'sam' WHERE id = 2"
commit_sql b "INSERT INTO grants VALUES (7, 'sam', 'admin'); UPDATE users SET name = 'Samuel B.' WHERE id = 1"
require_stop b "cell users 1"
try_command b resolve --sql "UPDATE users SET name = 'Samuel' WHERE id = 1; UPDATE grants SET id = 8 ${CONTROL:+WHERE FALSE}"
try_command b sync
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users USING (login)")" Samuel ""
