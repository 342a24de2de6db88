#!/usr/bin/env bash
# resolve --ours does not discard the unlisted row that has the UNIQUE value to which the losing row returns.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE)" "INSERT INTO users VALUES (1, 'ann'), (2, 'bob')" a b
push_sql a "UPDATE users SET name = 'kim' WHERE id = 1"
if [ -n "${CONTROL:-}" ]; then name=joe; else name=ann; fi
push_sql a "INSERT INTO users VALUES (3, '$name')"
commit_sql b "INSERT INTO users VALUES (4, 'kim')"
try_command b sync
run_command b resolve --ours
try_command b push
assert_one_of "$(query_remote "SELECT name FROM users WHERE id = 3")" "$name"
