#!/usr/bin/env bash
# A losing delete undoes its SET NULL, but not the key update and the other cells that its commit wrote to that child.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, owner TEXT REFERENCES users ON DELETE SET NULL)" \
  "INSERT INTO users VALUES ('ada', 'Ada'); INSERT INTO issues VALUES ('a-1', 'old', 'ada')" a b
if [ -z "${CONTROL:-}" ]; then
  push_sql a "UPDATE issues SET id = 'b-1', title = 'new'; DELETE FROM users"
else
  push_sql a "UPDATE issues SET id = 'b-1', title = 'new'"
  push_sql a "DELETE FROM users"
fi
commit_sql b "UPDATE users SET name = 'Ada L.'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT * FROM issues")" "ok: b-1,new,ada" "conflict: b-1,new,"
