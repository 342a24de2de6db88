#!/usr/bin/env bash
# If both sides have deleted a row, an earlier update of it is no conflict, also across a REKEY.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
commit_sql b "DELETE FROM issues"
push_sql a "UPDATE issues SET title = 'new'"
if [ -n "${CONTROL:-}" ]; then
  publish_migration a "ALTER TABLE issues ADD COLUMN note TEXT"
else
  publish_migration a "ALTER TABLE issues REKEY uid FROM (id)"
fi
push_sql a "DELETE FROM issues"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT count(*) FROM issues")" "ok: 0"
