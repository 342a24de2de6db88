#!/usr/bin/env bash
# Under a merge rule, a foreign key action does not overwrite the reference that a concurrent insert of the child gave another parent.
# CONTROL=1 leaves out the delete.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER MERGE LATEST REFERENCES users ON DELETE SET NULL)" "INSERT INTO users VALUES (1), (2)" a b
commit_sql a "INSERT INTO issues VALUES (7, 1)"
push_sql b "INSERT INTO issues VALUES (7, 2)"
[ -n "${CONTROL:-}" ] || commit_sql a "DELETE FROM users WHERE id = 1"
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT owner FROM issues")" "conflict: 2" "ok: 2"
