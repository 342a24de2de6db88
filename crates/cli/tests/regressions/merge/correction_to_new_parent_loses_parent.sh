#!/usr/bin/env bash
# Resolving a violation whose correction refers to a parent of a newer version keeps that parent.
# CONTROL=1 does not assign the new parent.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY); CREATE TABLE users (id INTEGER PRIMARY KEY, team_id INTEGER REFERENCES teams (id))" \
  "INSERT INTO teams VALUES (1)" a b
push_sql a "DELETE FROM teams WHERE id = 1"
commit_sql b "INSERT INTO users VALUES (7, 1)"
publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
run_command b migrate
commit_sql b "INSERT INTO teams VALUES (2); INSERT INTO users VALUES (8, 2), (9, 2)"
[ -n "${CONTROL:-}" ] || commit_sql b "UPDATE users SET team_id = 2 WHERE id = 7"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT * FROM teams"): $(query_remote "SELECT id FROM users WHERE id > 7")" "ok: 2: 8;9"
