#!/usr/bin/env bash
# A late commit that passes a key to another row conflicts with a newer write to its copy, also if the copying query looks up another table.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT, name TEXT, team INTEGER)" \
  "INSERT INTO teams VALUES (1, 'core'); INSERT INTO users VALUES (1, 'ann', 'Ann', 1), (2, 'bob', 'Bob', 1)" a b
team=t.title; [ "${CONTROL:-0}" != 1 ] || team=u.team
publish_migration a "CREATE TABLE accounts (login TEXT PRIMARY KEY, name TEXT, team TEXT, is_admin INTEGER DEFAULT 0);
  INSERT INTO accounts (login, name, team)
    WITH u AS (SELECT * FROM users) SELECT u.login, u.name, $team FROM u LEFT JOIN teams t ON t.id = u.team;
  DROP TABLE users"
push_sql a "UPDATE accounts SET is_admin = 1 WHERE name = 'Ann'"
commit_sql b "UPDATE users SET login = 'anne' WHERE id = 1; UPDATE users SET login = 'ann' WHERE id = 2"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT name FROM accounts WHERE is_admin")" "conflict: Ann" "ok: Ann"
