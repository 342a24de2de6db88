#!/usr/bin/env bash
# A late update of 100 issues evaluates their projects' joins a few times, and not once for each issue.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER, title TEXT)" \
  "INSERT INTO projects VALUES (0, 'web'), (1, 'api'); $(render_series 10000) INSERT INTO issues SELECT i, i % 2, 'old' FROM series" a b
commit_sql b "UPDATE issues SET title = 'new' WHERE id <= 100"
tables="projects JOIN issues"
[ -z "${CONTROL:-}" ] || tables="issues JOIN projects"
publish_migration a "CREATE TABLE tasks (id INTEGER PRIMARY KEY, project TEXT, title TEXT);
  INSERT INTO tasks SELECT issues.id, name, title FROM $tables ON project = projects.id; DROP TABLE issues"
run_command b migrate
assert_prepared_push long 5000 try_command b push
