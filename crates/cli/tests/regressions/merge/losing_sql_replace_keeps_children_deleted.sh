#!/usr/bin/env bash
# If the REPLACE of resolve --sql loses a later conflict, the children that it deleted return.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES (1, 'old'); INSERT INTO comments VALUES (5, 1)" a b
push_sql a "UPDATE issues SET title = 'first'"
commit_sql b "UPDATE issues SET title = 'second'"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync has no conflict"
if [ -z "${CONTROL:-}" ]; then
  run_command b resolve --sql "REPLACE INTO issues VALUES (1, 'both')"
else
  run_command b resolve --theirs
  commit_sql b "REPLACE INTO issues VALUES (1, 'both')"
fi
push_sql a "UPDATE issues SET title = 'later'"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT title, comments.id FROM issues, comments")" "ok: later,5"
