#!/usr/bin/env bash
# A clone runs a published migration while it lacks the rename of a project without issues, and inserts a comment. The comment
# merges, also after the older version is retired by force.
# Cause: without lineage, the guard takes every project for a possible input of the issue's key.
# CONTROL=1 leaves out the retirement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project_id INTEGER REFERENCES projects, number INTEGER, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id INTEGER REFERENCES issues)" \
  "INSERT INTO projects VALUES (1, 'web'), (2, 'empty'); INSERT INTO issues VALUES (1, 1, 1, 'first')" a b
push_sql a "UPDATE projects SET name = 'renamed' WHERE id = 2"
publish_migration a "ALTER TABLE projects REKEY id FROM (name); ALTER TABLE issues REKEY id FROM (project_id, number)"
run_command b migrate --from a.migrations
commit_sql b "INSERT INTO comments SELECT 'comment', id FROM issues"
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1 --force
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT title FROM comments JOIN issues ON issues.id = issue_id")" "ok: first"
