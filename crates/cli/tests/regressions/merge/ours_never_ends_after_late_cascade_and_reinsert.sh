#!/usr/bin/env bash
# Promise (docs/merging.md): `sync --on-conflict` decides the conflicts or stops with exit status 3.
# Cause: probably that the automatic resolution restores the reinserted issue at version 1 without its project, and `ours` deletes it again.
# CONTROL=1 inserts another key.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON DELETE CASCADE, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO projects VALUES (1); INSERT INTO issues VALUES (2, 1, 'old')" a b
push_sql a "INSERT INTO comments VALUES (1, 2)"
commit_sql b "DELETE FROM projects"
publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
run_command b migrate
commit_sql b "INSERT INTO issues (id, title) VALUES (${CONTROL:-2}, 'new')"
timeout 60 "$binary" -C b sync --on-conflict ours >&2
assert_one_of "exit status $?" "exit status 0" "exit status 3"
