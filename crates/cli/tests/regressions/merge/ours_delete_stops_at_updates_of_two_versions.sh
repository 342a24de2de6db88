#!/usr/bin/env bash
# Promise (merging.md): a late change to a copied row merges "as if there were no migration", and `ours` stops only where an earlier
# choice has caused the conflict. Here the second update conflicts with the delete whatever was chosen for the first.
# CONTROL=1 publishes an unrelated migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, state TEXT, owner TEXT)" "INSERT INTO issues VALUES ('1', 'one', 'open', NULL)" a b
commit_sql b "DELETE FROM issues"
push_sql a "UPDATE issues SET state = 'active'"
migration="ALTER TABLE issues REKEY id FROM (title)"
[ -z "${CONTROL:-}" ] || migration="CREATE TABLE unrelated (id INTEGER)"
publish_migration a "$migration"
push_sql a "UPDATE issues SET owner = 'ada'"
run_command b migrate
assert_one_of "$(get_outcome b sync --on-conflict ours) $(get_outcome b sync --on-conflict ours): $(query_remote "SELECT count(*) FROM issues")" "ok ok: 0"
