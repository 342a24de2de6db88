#!/usr/bin/env bash
# A commit applies once, also if two branches have merged it after its migration got another number.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a b
migration="ALTER TABLE issues ADD COLUMN votes INTEGER NOT NULL DEFAULT 0 MERGE SUM"
run_command a switch -c feature
apply_migration a "$migration"
commit_sql a "UPDATE issues SET votes = votes + 5"
cp -r a.migrations b.migrations && rm b.migrations/0002*
[ -n "${CONTROL:-}" ] || publish_migration b "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
publish_migration b "$migration"
run_command a switch main
run_command a sync --migrate
run_command a switch -c trial
run_command a merge feature
run_command a switch main
run_command a merge feature
try_command a merge trial
sync_clones a
assert_one_of "$(query_remote "SELECT votes FROM issues")" 5
