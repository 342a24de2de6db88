#!/usr/bin/env bash
# A new child does not conflict with commits that gave its parent another key and then the former key again.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id TEXT PRIMARY KEY, project TEXT REFERENCES projects ON UPDATE CASCADE)" \
  "INSERT INTO projects VALUES ('web', 'Website')" a b
if [ -z "${CONTROL:-}" ]; then
  push_sql a "UPDATE projects SET id = 'site'"
  push_sql a "UPDATE projects SET id = 'web'"
fi
commit_sql b "INSERT INTO issues VALUES ('a-1', 'web')"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT * FROM issues")" "ok: a-1,web"
