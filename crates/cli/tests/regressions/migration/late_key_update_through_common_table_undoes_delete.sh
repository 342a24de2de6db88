#!/usr/bin/env bash
# A late key update conflicts with a newer delete of the row, also if a migration copies the rows through a common table.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO users VALUES (5, 'Ann'), (6, 'Bob')" a b
query="WITH u AS (SELECT * FROM users) SELECT id, name FROM u"
[ -z "${CONTROL:-}" ] || query="SELECT id, name FROM users"
commit_sql b "UPDATE users SET id = 9 WHERE id = 5"
publish_migration a "CREATE TABLE accounts (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO accounts $query; DROP TABLE users"
push_sql a "DELETE FROM accounts WHERE name = 'Ann'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT name FROM accounts")" "conflict: Bob" "ok: Bob"
