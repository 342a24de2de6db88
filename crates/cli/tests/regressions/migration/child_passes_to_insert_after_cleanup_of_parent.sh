#!/usr/bin/env bash
# A new child conflicts if a late commit has made a migration drop its parent, and a newer insert has taken that key.
# CONTROL=1 leaves out the insert, so that the parent is absent.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, state TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES (1, 'first', 'open')" a b c
commit_sql b "UPDATE issues SET state = 'closed'"
publish_migration a "DELETE FROM issues WHERE state = 'closed'"
run_command c migrate
commit_sql c "INSERT INTO comments VALUES (7, 1)"
run_command b migrate
run_command b sync --on-conflict ours
sync_clones a
[ -n "${CONTROL:-}" ] || push_sql a "INSERT INTO issues VALUES (1, 'second', 'open')"
assert_one_of "$(get_outcome c sync): $(query_remote "SELECT title FROM comments JOIN issues ON issues.id = issue")" "conflict: "
