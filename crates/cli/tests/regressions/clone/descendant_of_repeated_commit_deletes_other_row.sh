#!/usr/bin/env bash
# A commit that builds on one which a sync leaves out as repeated writes only the rows that its author saw, or conflicts.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO users VALUES (1, 'Ann'), (2, 'Bob')" a
commit_sql a "UPDATE users SET id = 3 - id"
cp -a a b
[ -n "${CONTROL:-}" ] || run_command a reset HEAD~1
push_sql a "UPDATE users SET id = 3 - id; INSERT INTO users VALUES (3, 'Cy')"
commit_sql b "DELETE FROM users WHERE name = 'Bob'"
try_command b sync
try_command b sync
assert_one_of "$(query_remote "SELECT count(*) FROM users WHERE name = 'Ann'")" 1
