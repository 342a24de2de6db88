#!/usr/bin/env bash
# A late commit that gives a ranked copy to another row conflicts with a newer write, also if a joined table supplies its key.
# CONTROL=1 takes the equal key from the ranked table.
. "$(dirname "$0")/../common.sh"
key=teams.id
[ -z "${CONTROL:-}" ] || key=users.team
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY); CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, team INTEGER)" \
  "INSERT INTO teams VALUES (1); INSERT INTO users VALUES (5, 'Ann', 1), (6, 'Bob', 1)" a b
commit_sql b "UPDATE users SET name = 'Zoe' WHERE id = 5"
publish_migration a "CREATE TABLE deputies (team INTEGER PRIMARY KEY, name TEXT, phone TEXT);
  INSERT INTO deputies (team, name) SELECT team_id, name FROM (SELECT $key AS team_id, name,
  row_number() OVER (PARTITION BY team ORDER BY name DESC, users.id) AS number FROM users JOIN teams ON teams.id = team) WHERE number = 2"
push_sql a "UPDATE deputies SET phone = 'phone of Ann'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT name, phone FROM deputies")" "conflict: Ann,phone of Ann"
