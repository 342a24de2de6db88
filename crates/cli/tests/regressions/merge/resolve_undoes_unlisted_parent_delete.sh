#!/usr/bin/env bash
# `resolve` of a conflict about one issue does not undo the later delete of its project without listing that.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON DELETE CASCADE, title TEXT)" \
  "INSERT INTO projects VALUES (1); INSERT INTO issues VALUES (1, 1, 'one'), (2, 1, 'two')" a b
push_sql a "DELETE FROM issues WHERE id = 1"
expected="ok: 1,1,edited;2,1,two"
[ -n "${CONTROL:-}" ] || { push_sql a "DELETE FROM projects"; expected="conflict: "; }
commit_sql b "UPDATE issues SET title = 'edited' WHERE id = 1"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync has no conflict"
run_command b resolve --ours
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM issues")" "$expected"
