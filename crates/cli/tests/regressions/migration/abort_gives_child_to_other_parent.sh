#!/usr/bin/env bash
# `migrate abort` does not replay a reference whose key names another row before the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON DELETE CASCADE)" \
  "INSERT INTO projects VALUES (1, 'main'), (2, 'legacy'); INSERT INTO issues VALUES (1, 1)" a
apply_migration a "DELETE FROM projects WHERE name = 'legacy'; INSERT INTO projects VALUES (${CONTROL:+1}2, 'new')"
commit_sql a "INSERT INTO issues SELECT 2, id FROM projects WHERE name = 'new'"
run_command a migrate abort
sync_clones a
assert_one_of "$(query_remote "SELECT name FROM issues JOIN projects ON projects.id = project WHERE issues.id = 2")" ""
