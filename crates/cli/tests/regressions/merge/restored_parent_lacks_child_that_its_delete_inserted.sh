#!/usr/bin/env bash
# Promise (merging.md#resolving): when a delete loses, its row returns with the children that it removed or changed.
# CONTROL=1 inserts the children in an earlier commit.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL);
  CREATE TABLE tokens (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE CASCADE)" "INSERT INTO users (id) VALUES (1)" a b
push_sql a "UPDATE users SET name = 'kept'"
run_command b sql "INSERT INTO issues VALUES (7, 1); INSERT INTO tokens VALUES (8, 1)" ${CONTROL:+--commit edit}
commit_sql b "DELETE FROM users"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT * FROM issues UNION ALL SELECT * FROM tokens")" "ok: 7,1;8,1"
