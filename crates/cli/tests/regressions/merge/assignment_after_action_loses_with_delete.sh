#!/usr/bin/env bash
# A reference that a statement assigned after ON DELETE SET NULL keeps that value if only the delete loses.
# CONTROL=1 assigns the reference before the delete.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (name TEXT PRIMARY KEY, email TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT REFERENCES users ON DELETE SET NULL)" \
  "INSERT INTO users VALUES ('ann', NULL), ('bob', NULL); INSERT INTO issues VALUES (1, 'ann')" a b
push_sql a "UPDATE users SET email = 'new' WHERE name = 'ann'"
commit_sql b "${CONTROL:+UPDATE issues SET owner = 'bob';} DELETE FROM users WHERE name = 'ann'; UPDATE issues SET owner = 'bob'"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT owner FROM issues")" "ok: bob"
