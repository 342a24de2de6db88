#!/usr/bin/env bash
# `--on-conflict ours` resolves a cell conflict with a late write, also if a migration has copied that cell to a new column.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)" a b
migration="ALTER TABLE issues ADD COLUMN assignee TEXT; UPDATE issues SET assignee = owner; ALTER TABLE issues DROP COLUMN owner"
[ -z "${CONTROL:-}" ] || migration="ALTER TABLE issues RENAME owner TO assignee"
publish_migration a "$migration"
commit_sql b "UPDATE issues SET owner = 'bob'"
run_command b sync --migrate
commit_sql a "UPDATE issues SET assignee = 'ada'"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_remote "SELECT assignee FROM issues")" "ok: ada"
