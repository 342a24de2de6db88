#!/usr/bin/env bash
# A violation whose correction refers to a parent of a newer version can be resolved.
# CONTROL=1 inserts the new parent before the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY); CREATE TABLE users (id INTEGER PRIMARY KEY, team_id INTEGER REFERENCES teams (id))" \
  "INSERT INTO teams VALUES (1)" a b
commit_sql b "DELETE FROM teams WHERE id = 1"
push_sql a "INSERT INTO users VALUES (7, 1)"
[ -z "${CONTROL:-}" ] || push_sql a "INSERT INTO teams VALUES (2)"
publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
push_sql a "INSERT OR IGNORE INTO teams VALUES (2); UPDATE users SET team_id = 2"
outcome=$(deliver_commits b --on-conflict theirs)
[ "$outcome" = ok ] || outcome=$(deliver_commits b --on-conflict ours)
assert_one_of "$outcome: $(query_remote "SELECT * FROM users")" "ok: 7,2"
