#!/usr/bin/env bash
# When a swap of child keys loses, each child keeps its parent, although the same commit swapped the keys of the parents.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, project INTEGER REFERENCES projects ON UPDATE CASCADE)" \
  "INSERT INTO projects VALUES (1, 'web'), (2, 'app'); INSERT INTO issues VALUES (1, 'one', 1), (2, 'two', 2)" a b
sql="UPDATE issues SET id = 3 - id"
[ -n "${CONTROL:-}" ] || sql+="; UPDATE projects SET id = 3 - id"
push_sql a "$sql"
commit_sql b "DELETE FROM issues WHERE title = 'two'"
outcome=$(get_outcome b sync --on-conflict ours)
query="SELECT name FROM issues JOIN projects ON projects.id = project WHERE title = 'one'"
assert_one_of "$outcome: $(query_remote "$query")" "ok: web" "conflict: web"
