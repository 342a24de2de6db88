#!/usr/bin/env bash
# Promise (merging.md#resolving): when the delete of a claim loses, its row returns with the children that the claim had inserted.
# CONTROL=1 makes an ordinary commit.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE tokens (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE CASCADE)" "INSERT INTO users (id) VALUES (1)" a b
sql="INSERT INTO tokens VALUES (8, 1); DELETE FROM users"
if [ -n "${CONTROL:-}" ]; then push_sql a "$sql"; else run_command a sql "$sql" --commit edit --push; fi
commit_sql b "UPDATE users SET name = 'kept'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT * FROM tokens")" "ok: 8,1"
