#!/usr/bin/env bash
# After `migrate abort`, `migrate` and a merge of the kept branch, each increment counts once, also if the migration declares MERGE SUM.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, views INTEGER NOT NULL DEFAULT 0 ${CONTROL:+MERGE SUM})" "INSERT INTO issues VALUES (1, 0)" a
apply_migration a "ALTER TABLE issues ADD COLUMN viewer TEXT; ALTER TABLE issues ALTER views MERGE SUM"
commit_sql a "UPDATE issues SET views = views + 10, viewer = 'ada'"
run_command a sql "UPDATE issues SET views = views + 1"
run_command a migrate abort
run_command a commit -m edit
run_command a migrate --from a.migrations --priority normal
run_command a merge aborted-migration-2
run_command a push --upgrade
assert_one_of "$(query_remote "SELECT views FROM issues")" 11
