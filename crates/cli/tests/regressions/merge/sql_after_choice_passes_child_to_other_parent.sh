#!/usr/bin/env bash
# A child whose insert has lost does not return under another parent if `resolve --sql` updates one of its other columns.
# CONTROL=1 resolves the last conflict with --ours.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id INTEGER REFERENCES issues, body TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
push_sql a "INSERT INTO comments VALUES ('c', 1, NULL)"
commit_sql b "DELETE FROM issues; INSERT INTO issues VALUES (1, 'new')"
require_stop b "foreign_key comments c"
try_command b resolve --sql "UPDATE comments SET body = 'first'"
try_command b resolve --ours comments
if [ -n "${CONTROL:-}" ]; then try_command b resolve --ours; else try_command b resolve --sql "UPDATE comments SET body = 'second'"; fi
assert_one_of "$(query_rows b "SELECT title FROM comments JOIN issues ON issues.id = issue_id")" old ""
