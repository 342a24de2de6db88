#!/usr/bin/env bash
# A cell that one transaction changes and restores is not written, although a cascading delete runs in between.
# CONTROL=1 commits the child first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, state TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON DELETE CASCADE)" \
  "INSERT INTO projects VALUES (1, 'idle'), (2, 'idle')" a b
push_sql a "UPDATE projects SET state = 'done' WHERE id = 2"
run_command b sql "INSERT INTO issues VALUES (1, 1)" ${CONTROL:+--commit child}
commit_sql b "UPDATE projects SET state = 'busy' WHERE id = 2; DELETE FROM projects WHERE id = 1; UPDATE projects SET state = 'idle' WHERE id = 2"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM projects")" "ok: 2,done"
