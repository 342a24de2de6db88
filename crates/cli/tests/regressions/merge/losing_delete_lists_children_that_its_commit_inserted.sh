#!/usr/bin/env bash
# Promise (merging.md#resolving): a choice lists the actions on the children that the losing commit had inserted, also after a reset.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL);
  CREATE TABLE tokens (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE CASCADE)" "INSERT INTO users (id) VALUES (1)" a b
push_sql a "UPDATE users SET name = 'kept'"
run_command b sql "INSERT INTO issues VALUES (7, 1); INSERT INTO tokens VALUES (8, 1)"
commit_sql b "DELETE FROM users"
run_command b reset HEAD~1
run_command b commit -m again
require_discards b "issues 7 owner;tokens 8;users 1" sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT name FROM users")" "kept"
