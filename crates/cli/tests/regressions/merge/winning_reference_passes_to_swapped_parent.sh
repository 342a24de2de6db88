#!/usr/bin/env bash
# A reference that wins a cell conflict does not lead to the row that has taken its key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON UPDATE CASCADE ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, 'ann'), (2, 'bob'), (3, 'eve'); INSERT INTO issues VALUES (1, 3)" a b
push_sql a "UPDATE issues SET owner = NULL"
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE users SET id = 3 - id WHERE id < 3"
commit_sql b "UPDATE issues SET owner = 2"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT name FROM issues JOIN users ON users.id = owner")" "ok: bob" "conflict: "
