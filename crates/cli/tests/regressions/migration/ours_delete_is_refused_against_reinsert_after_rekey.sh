#!/usr/bin/env bash
# A late delete merges with another delete of its row, and leaves the row that was inserted after a REKEY.
# CONTROL=1 publishes an unrelated migration.
. "$(dirname "$0")/../common.sh"
migration="ALTER TABLE issues REKEY uid FROM (id)"
[ -z "${CONTROL:-}" ] || migration="CREATE TABLE labels (id INTEGER PRIMARY KEY)"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
commit_sql b "DELETE FROM issues"
push_sql a "DELETE FROM issues"
publish_migration a "$migration"
push_sql a "INSERT INTO issues (id, title) VALUES (1, 'new')"
assert_one_of "$(deliver_commits b --on-conflict ours): $(query_remote "SELECT title FROM issues")" "ok: new"
run_command b sync
push_sql b "DELETE FROM issues"
assert_one_of "$(query_remote "SELECT count(*) FROM issues")" 0
