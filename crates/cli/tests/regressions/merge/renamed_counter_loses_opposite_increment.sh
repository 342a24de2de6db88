#!/usr/bin/env bash
# An increment against its side's net change stands, also if a migration has renamed the column.
. "$(dirname "$0")/../common.sh"
migration="RENAME COLUMN budget TO funds" column=funds
[ -z "${CONTROL:-}" ] || migration="ADD COLUMN name TEXT" column=budget
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, budget INTEGER MERGE SUM CHECK (budget >= 0))" "INSERT INTO projects VALUES (1, 100)" a b
for difference in 500 -550; do commit_sql b "UPDATE projects SET budget = budget + $difference"; done
publish_migration a "ALTER TABLE projects $migration"
run_command b migrate
commit_sql b "UPDATE projects SET $column = $column + 5"
push_sql a "UPDATE projects SET $column = $column - 60"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT $column FROM projects")" "ok: 545"
