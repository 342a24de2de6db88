#!/usr/bin/env bash
# Undoing a swap of keys does not restore a child that the same commit deleted directly.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON UPDATE CASCADE ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, 'ann'), (2, 'bob'), (3, 'eve'); INSERT INTO issues VALUES (1, 3)" a b
run_command a sql "DELETE FROM issues"
[ -z "${CONTROL:-}" ] || run_command a commit -m delete
push_sql a "UPDATE users SET id = 5 - id WHERE id > 1"
commit_sql b "UPDATE users SET name = 'rob' WHERE id = 2"
run_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT count(*) FROM issues")" 0
