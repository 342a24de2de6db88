#!/usr/bin/env bash
# An update conflicts with a late delete although a newer version has deleted the row too, and the row stays deleted if the update wins.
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
run_command b migrate
require_stop b "existence issues 1"
require_discards b "issues 1" sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT count(*) FROM issues")" 0
