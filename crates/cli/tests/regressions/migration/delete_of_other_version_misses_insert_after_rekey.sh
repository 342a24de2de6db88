#!/usr/bin/env bash
# A late delete of a deleted row leaves its reinsert alone across a REKEY, also if the inserter deleted the row at another version.
# CONTROL=1 makes both deletes at one version.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
commit_sql b "DELETE FROM issues"
[ -n "${CONTROL:-}" ] || publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
push_sql a "DELETE FROM issues"
publish_migration a "ALTER TABLE issues REKEY uid FROM (id)"
push_sql a "INSERT INTO issues (id, title) VALUES (1, 'new')"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT title FROM issues")" "ok: new"
