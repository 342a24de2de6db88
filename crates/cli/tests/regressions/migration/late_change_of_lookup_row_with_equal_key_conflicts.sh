#!/usr/bin/env bash
# A late move of a user to another team merges if the copy keeps its key, which both rows supply.
# CONTROL=1 changes the copied title in the same team.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY, title TEXT, organization INTEGER); CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, team INTEGER)" \
  "INSERT INTO teams VALUES (1, 'core', 7), (2, 'api', 7); INSERT INTO users VALUES (5, 'Ann', 1)" a b
if [ -n "${CONTROL:-}" ]; then commit_sql b "UPDATE teams SET title = 'api'"; else commit_sql b "UPDATE users SET team = 2"; fi
publish_migration a "CREATE TABLE members (organization INTEGER, user_id INTEGER, name TEXT, team TEXT, phone TEXT, PRIMARY KEY (organization, user_id));
  INSERT INTO members (organization, user_id, name, team) SELECT organization, users.id, name, title FROM users JOIN teams ON teams.id = users.team"
push_sql a "UPDATE members SET phone = 'phone of Ann'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT * FROM members")" "ok: 7,5,Ann,api,phone of Ann"
