#!/usr/bin/env bash
# A new child conflicts if one commit deleted its parent and a later one gave that key to another row by a key update.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id TEXT PRIMARY KEY, project TEXT REFERENCES projects ON UPDATE CASCADE)" \
  "INSERT INTO projects VALUES ('web', 'Old site'), ('web2', 'New site')" a b
if [ -z "${CONTROL:-}" ]; then
  push_sql a "DELETE FROM projects WHERE id = 'web'"
  push_sql a "UPDATE projects SET id = 'web' WHERE id = 'web2'"
else
  push_sql a "DELETE FROM projects WHERE id = 'web'; UPDATE projects SET id = 'web' WHERE id = 'web2'"
fi
commit_sql b "INSERT INTO issues VALUES ('bug-of-old-site', 'web')"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT issues.id, name FROM issues JOIN projects ON project = projects.id")" "conflict: "
