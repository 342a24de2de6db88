#!/usr/bin/env bash
# Retracting a reassignment to a deleted user does not undo the acknowledged delete of the former owner.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY);
  CREATE TABLE issues (id TEXT PRIMARY KEY, owner TEXT REFERENCES users ON DELETE SET NULL)" \
  "INSERT INTO users VALUES ('ada'), ('bob'); INSERT INTO issues VALUES ('a-1', iif(${CONTROL:-0}, NULL, 'ada')), ('a-2', 'ada')" a b
commit_sql b "DELETE FROM users WHERE id = 'bob'"
push_sql a "UPDATE issues SET owner = 'bob' WHERE id = 'a-1'"
push_sql a "DELETE FROM users WHERE id = 'ada'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT * FROM users") / $(query_remote "SELECT * FROM issues")" \
  "ok:  / a-1,;a-2," "conflict: bob / a-1,bob;a-2,"
