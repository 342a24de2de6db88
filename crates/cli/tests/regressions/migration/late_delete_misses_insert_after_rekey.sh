#!/usr/bin/env bash
# A late delete of a deleted row leaves a concurrent insert of its key at a newer version alone, also across a REKEY.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
commit_sql b "DELETE FROM issues"
push_sql a "DELETE FROM issues"
if [ -n "${CONTROL:-}" ]; then
  publish_migration a "ALTER TABLE issues ADD COLUMN note TEXT"
else
  publish_migration a "ALTER TABLE issues REKEY uid FROM (id)"
fi
push_sql a "INSERT INTO issues (id, title) VALUES (1, 'new')"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT title FROM issues")" "ok: new"
