#!/usr/bin/env bash
# If `resolve --sql` renames one of two rows with a UNIQUE value, its child does not pass to the other, also if an action of
# another foreign key updates that child.
# CONTROL=1 leaves the primary key as it is, so that no action runs.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, granted_by INTEGER REFERENCES users ON UPDATE CASCADE, login TEXT REFERENCES users (login))" "" a b
push_sql a "INSERT INTO users VALUES (1, 'sam', 'Samuel')"
commit_sql b "INSERT INTO users VALUES (2, 'sam', 'Samantha'); INSERT INTO grants VALUES (7, 2, 'sam')"
require_stop b "unique users 1"
rename="UPDATE users SET id = $((3 - ${CONTROL:-0})), login = 'samantha' WHERE id = 2"
try_command b resolve --sql "$rename" || run_command b resolve --sql "$rename; UPDATE grants SET login = 'samantha'"
sync_clones b
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users USING (login)")" Samantha
