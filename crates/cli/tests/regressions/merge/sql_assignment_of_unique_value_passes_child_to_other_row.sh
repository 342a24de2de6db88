#!/usr/bin/env bash
# If `resolve --sql` assigns a referenced UNIQUE value, a concurrent child of its former holder does not pass to the new one.
# CONTROL=1 chooses the same value with `resolve --theirs`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login) ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'sam', 'Samuel'), (2, 'sam2', 'Samantha')" a b
push_sql a "UPDATE users SET login = 'samuel' WHERE id = 1; UPDATE users SET login = 'sam' WHERE id = 2"
commit_sql b "INSERT INTO grants SELECT 7, login FROM users WHERE name = 'Samuel'; UPDATE users SET login = 'samantha' WHERE id = 2"
require_stop b "cell users 2"
if [ -n "${CONTROL:-}" ]; then run_command b resolve --theirs users 2; else try_command b resolve --sql "UPDATE users SET login = 'sam' WHERE id = 2"; fi
try_command b sync
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users USING (login)")" Samuel ""
