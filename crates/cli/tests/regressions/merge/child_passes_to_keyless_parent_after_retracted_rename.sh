#!/usr/bin/env bash
# Promise (merging.md#rules): a new child conflicts with another row that takes its parent's UNIQUE value.
# Without a primary key, the child passes to that row if the update that gave the value to its parent was reverted.
# Cause: keyless_parents.rs indexes no retracted updates. CONTROL=1 gives the table a primary key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (name TEXT ${CONTROL:+PRIMARY KEY}, login TEXT UNIQUE);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login))" "INSERT INTO users VALUES ('Alice', 'alice')" a b
push_sql a "UPDATE users SET login = 'al'"
sync_clones b
commit_sql b "INSERT INTO grants VALUES (1, 'al')"
run_command a revert HEAD
push_sql a "INSERT INTO users VALUES ('Albert', 'al')"
assert_one_of "$(get_outcome b sync): $(query_rows b "SELECT name FROM grants JOIN users ON holder = login")" "conflict: Alice"
