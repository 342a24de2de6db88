#!/usr/bin/env bash
# A late swap of two primary keys conflicts with a newer update, also if a migration copies the rows through a common table.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO users VALUES (5, 'Ann'), (6, 'Bob')" a b
query="WITH u AS (SELECT * FROM users) SELECT id, name FROM u"
[ -z "${CONTROL:-}" ] || query="SELECT id, name FROM users"
commit_sql b "UPDATE users SET id = 11 - id"
publish_migration a "CREATE TABLE accounts (id INTEGER PRIMARY KEY, name TEXT, is_admin INTEGER); INSERT INTO accounts (id, name) $query; DROP TABLE users"
push_sql a "UPDATE accounts SET is_admin = 1 WHERE name = 'Ann'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT name FROM accounts WHERE is_admin")" "conflict: Ann" "ok: Ann"
