#!/usr/bin/env bash
# A reference never passes to another row whose content key a late commit changed through its parent, also after `retire-version`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project_id INTEGER REFERENCES projects, number INTEGER, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues)" \
  "INSERT INTO projects VALUES (1, 'web'), (2, 'web-next'); INSERT INTO issues VALUES (1, 1, 1, 'old site'), (2, 2, 1, 'new site')" a late
publish_migration a "ALTER TABLE projects REKEY id FROM (name); ALTER TABLE issues REKEY id FROM (project_id, number)"
sync_clones a
commit_sql a "INSERT INTO comments SELECT 1, id FROM issues WHERE title = 'old site'"
commit_sql late "UPDATE projects SET name = 'web-old' WHERE id = 1; UPDATE projects SET name = 'web' WHERE id = 2"
run_command late sync --migrate
sync_clones late
[ -n "${CONTROL:-}" ] || run_command late remote retire-version 1
outcome=$(get_outcome a sync)
assert_one_of "$outcome: $(query_remote "SELECT title FROM comments JOIN issues ON issues.id = issue_id")" "conflict: " 'ok: old site'
