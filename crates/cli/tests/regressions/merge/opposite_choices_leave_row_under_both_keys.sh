#!/usr/bin/env bash
# After --ours has undone a key update, --theirs for a later edit of that row does not repeat the row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE)" "INSERT INTO users VALUES (1, 'ann'), (2, 'bob')" a b
push_sql a "UPDATE users SET id = 5 WHERE id = 1"
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE users SET name = 'annie' WHERE id = 5"
commit_sql b "UPDATE users SET name = 'anna' WHERE id = 1"
try_command b sync
run_command b resolve --ours
try_command b resolve --theirs
assert_one_of "$(query_rows b "SELECT count(*) FROM users")" 2
