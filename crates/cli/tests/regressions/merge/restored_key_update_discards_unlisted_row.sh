#!/usr/bin/env bash
# A choice that restores a key update does not discard the unlisted row that has taken its new key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE)" "INSERT INTO users VALUES (1, 'ann'), (2, 'bob')" a b
push_sql a "UPDATE users SET id = 5 WHERE id = 1"
commit_sql b "INSERT INTO users VALUES (5, 'joe')"
run_command b sync --on-conflict ours
[ -n "${CONTROL:-}" ] || commit_sql a "UPDATE users SET id = 1 WHERE id = 2"
try_command a sync --on-conflict ours
assert_one_of "$(query_remote "SELECT * FROM users ORDER BY id")" "1,ann;2,bob;5,joe"
