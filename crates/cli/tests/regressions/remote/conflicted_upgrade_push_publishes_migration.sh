#!/usr/bin/env bash
# A `push --upgrade` that fails with a conflict does not publish the migration without the commits that prepared its rows.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, is_kept BOOLEAN)" \
  "INSERT INTO issues VALUES (1, 'first', false), (2, 'second', false)" a b
[ -n "${CONTROL:-}" ] || push_sql b "UPDATE issues SET title = 'theirs' WHERE id = 1"
commit_sql a "UPDATE issues SET title = 'ours' WHERE id = 1"
commit_sql a "UPDATE issues SET is_kept = true"
apply_migration a "DELETE FROM issues WHERE NOT is_kept"
assert_one_of "$(get_outcome a push --upgrade): $(query_remote "SELECT id FROM issues")" "ok: 1;2" "conflict: 1;2"
