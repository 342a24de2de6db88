#!/usr/bin/env bash
# When a delete loses, its row returns with the children that it removed. That includes a child which the same commit had moved
# to a new parent, through which the cascade reached it. CONTROL=1 inserts that parent in an earlier commit.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON DELETE CASCADE);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO projects (id) VALUES (1), (2); INSERT INTO issues VALUES (2, 2); INSERT INTO comments VALUES (7, 2)" a b
push_sql a "UPDATE projects SET name = 'kept' WHERE id = 1"
run_command b sql "INSERT INTO issues VALUES (1, 1)" ${CONTROL:+--commit edit}
commit_sql b "UPDATE comments SET issue = 1; DELETE FROM projects WHERE id = 1"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT count(*) FROM comments")" "ok: 1"
