#!/usr/bin/env bash
# Promise (docs/postgresql.md, transactions): COMMIT fails if one transaction adds a reference to a key that another gives to another row.
# CONTROL=1 removes it with DELETE.
. "$(dirname "$0")/../common.sh"
require_programs psql
create_local_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE grants (id INTEGER PRIMARY KEY, user_id INTEGER REFERENCES users)" "INSERT INTO users VALUES (1, 'Cy')"
run_command a sql "INSERT INTO users VALUES (2, 'Ann')"
start_serve a
removal="reset --hard"
[ -z "${CONTROL:-}" ] || removal="sql 'DELETE FROM users WHERE id = 2'"
psql -qX <<SQL
BEGIN;
INSERT INTO grants SELECT 1, id FROM users WHERE name = 'Ann';
\! "$binary" -C a $removal && "$binary" -C a sql "INSERT INTO users VALUES (2, 'Bob')"
COMMIT;
SQL
assert_one_of "$(query_rows a "SELECT name FROM grants JOIN users ON users.id = user_id")" ""
