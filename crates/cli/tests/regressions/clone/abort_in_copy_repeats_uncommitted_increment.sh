#!/usr/bin/env bash
# An uncommitted increment applies once if the clone is copied with it, also if `migrate abort` moves it to the kept branch.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a
apply_migration a "ALTER TABLE issues ADD COLUMN votes INTEGER NOT NULL DEFAULT 0 MERGE SUM"
run_command a sql "UPDATE issues SET votes = votes + 5" ${CONTROL:+--commit edit}
cp -a a b
run_command a migrate abort
run_command b commit -m edit
run_command b push --upgrade
run_command a sync --migrate
try_command a merge aborted-migration-2
sync_clones a
assert_one_of "$(query_remote "SELECT votes FROM issues")" 5
