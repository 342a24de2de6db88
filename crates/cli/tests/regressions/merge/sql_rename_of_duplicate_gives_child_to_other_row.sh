#!/usr/bin/env bash
# If `resolve --sql` renames one of two rows with a UNIQUE value, its child does not pass to the other, also without an action.
# CONTROL=1 adds ON UPDATE CASCADE.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login) ${CONTROL:+ON UPDATE CASCADE})" "" a b
push_sql a "INSERT INTO users VALUES (1, 'sam', 'Samuel')"
commit_sql b "INSERT INTO users VALUES (2, 'sam', 'Samantha'); INSERT INTO grants VALUES (7, 'sam')"
require_stop b "unique users 1"
try_command b resolve --sql "UPDATE users SET login = 'samantha' WHERE id = 2"
try_command b sync
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users USING (login)")" Samantha ""
