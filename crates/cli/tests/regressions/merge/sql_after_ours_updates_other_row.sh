#!/usr/bin/env bash
# After `resolve --ours` has given a key to our row, `resolve --sql` does not apply an update of their row to ours.
# CONTROL=1 leaves out `resolve --ours`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, team TEXT, role TEXT)" "" a b
commit_sql a "INSERT INTO users VALUES (1, 'Bob', NULL, 'guest')"
push_sql a "UPDATE users SET team = 'web'"
commit_sql b "INSERT INTO users VALUES (1, 'Carol', NULL, 'guest')"
require_stop b "cell users 1"
[ -n "${CONTROL:-}" ] || run_command b resolve --ours users 1
try_command b resolve --sql "UPDATE users SET role = 'admin' WHERE name = 'Bob'"
run_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT name FROM users WHERE role = 'admin'")" Bob ""
