#!/usr/bin/env bash
# A migration checks the rows that the user sees, and not the uncommitted ones from before a cascading delete.
# CONTROL=1 deletes the child before its parent.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON DELETE CASCADE, title TEXT)" \
  "INSERT INTO projects VALUES (1), (2)" a b
publish_migration a "ALTER TABLE issues ADD CHECK (title <> '')"
run_command b sql "INSERT INTO issues VALUES (1, 1, ''), (2, 2, '')"
[ -z "${CONTROL:-}" ] || run_command b sql "DELETE FROM issues WHERE id = 1"
run_command b sql "DELETE FROM projects WHERE id = 1"
assert_one_of "$(get_outcome b migrate)" refused
run_command b sql "UPDATE issues SET title = 'corrected'"
assert_one_of "$(get_outcome b migrate)" ok
push_sql a "INSERT INTO issues VALUES (3, 2, 'pulled')"
run_command b pull
run_command b commit --message edits
sync_clones b
assert_one_of "$(query_remote "SELECT * FROM projects"): $(query_remote "SELECT * FROM issues ORDER BY id")" "2: 2,2,corrected;3,2,pulled"
