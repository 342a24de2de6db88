#!/usr/bin/env bash
# A second merge of a branch whose migration has got another number adds only the branch's new commits, or is refused.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "" a b
migration="CREATE TABLE labels (name TEXT PRIMARY KEY)"
run_command a switch -c feature
apply_migration a "$migration"
commit_sql a "INSERT INTO labels VALUES ('deleted on main')"
cp -r a.migrations b.migrations && rm b.migrations/0002*
[ -n "${CONTROL:-}" ] || publish_migration b "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
publish_migration b "$migration"
run_command a switch main
run_command a sync --migrate
run_command a merge feature
push_sql a "DELETE FROM labels"
run_command a switch feature
commit_sql a "INSERT INTO labels VALUES ('new')"
run_command a switch main
try_command a merge feature
sync_clones a
assert_one_of "$(query_remote "SELECT name FROM labels")" new ""
