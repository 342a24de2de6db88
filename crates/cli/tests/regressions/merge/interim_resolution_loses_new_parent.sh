#!/usr/bin/env bash
# Promise (merging.md#limits): a conflict that a later part removes is resolved, and theirs retracts only conflicting writes.
# Cause: resolve_interim_conflicts (43cce4c) gives the child its final reference in the first request, which lacks that parent.
# The remote refuses that, and theirs retracts the new parent and its other children.
# CONTROL=1 has a backlog that fits in one request.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY); CREATE TABLE users (id INTEGER PRIMARY KEY, team_id INTEGER REFERENCES teams (id));
  CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB)" "INSERT INTO teams VALUES (1)" a b
push_sql a "DELETE FROM teams"
commit_sql b "INSERT INTO users VALUES (7, 1)"
for index in $(seq "$([ -n "${CONTROL:-}" ] && echo 1 || echo 24)"); do commit_sql b "INSERT INTO files VALUES ($index, randomblob(3000000))"; done
commit_sql b "INSERT INTO teams VALUES (2); INSERT INTO users VALUES (8, 2)"
commit_sql b "UPDATE users SET team_id = 2"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT * FROM users WHERE id = 8")" "ok: 8,2"
