#!/usr/bin/env bash
# `sync --migrate --on-conflict theirs` discards the uncommitted writes on which any published migration fails, also stashed ones and
# beside a failing commit. It lists them, and the other uncommitted writes stay.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT)" "INSERT INTO issues VALUES (1, 'first', 'ann')" a b
commit_sql b "INSERT INTO issues VALUES (2, NULL, 'bob'), (3, 'third', 'eve')"
run_command b sql "UPDATE issues SET title = NULL, owner = 'amy' WHERE id = 1; INSERT INTO issues VALUES (4, 'fourth', 'eve'), (5, 'fifth', 'kim')"
publish_migration a "ALTER TABLE issues ALTER COLUMN title SET NOT NULL"
publish_migration a "CREATE UNIQUE INDEX by_owner ON issues (owner)"
require_discards b "issues 1 title;issues 2;issues 4" sync --migrate --on-conflict theirs
assert_one_of "$(query_rows b "SELECT * FROM issues"): $(query_remote "SELECT id FROM issues")" "1,first,amy;3,third,eve;5,fifth,kim: 1;3"
