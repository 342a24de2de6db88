#!/usr/bin/env bash
# If a delete loses, an assignment that followed its `SET NULL` stays, also if a pull came between the two uncommitted statements.
# CONTROL=1 leaves out that pull.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL)" \
  "INSERT INTO users VALUES (1, 'Al'), (2, 'Bo'); INSERT INTO issues VALUES (7, 1)" a b
push_sql a "INSERT INTO users VALUES (3, 'Cy')"
run_command b sql "DELETE FROM users WHERE id = 1"
[ -n "${CONTROL:-}" ] || run_command b pull
commit_sql b "UPDATE issues SET owner = 2"
push_sql a "UPDATE users SET name = 'Alfred' WHERE id = 1"
run_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT owner FROM issues")" 2
