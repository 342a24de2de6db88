#!/usr/bin/env bash
# A CHECK conflict retracts only the violating increment, also if a migration has copied the table.
. "$(dirname "$0")/../common.sh"
columns="(id TEXT PRIMARY KEY, budget INTEGER MERGE SUM CHECK (budget >= 0))"
create_database "CREATE TABLE projects $columns" "INSERT INTO projects VALUES ('p-1', 100)" a b
for difference in 500 -10 -550; do commit_sql b "UPDATE projects SET budget = budget + $difference"; done
if [ -z "${CONTROL:-}" ]; then
  publish_migration a "CREATE TABLE copy $columns; INSERT INTO copy SELECT * FROM projects; DROP TABLE projects; ALTER TABLE copy RENAME TO projects"
else
  publish_migration a "ALTER TABLE projects ADD COLUMN name TEXT"
fi
push_sql a "UPDATE projects SET budget = budget - 60"
assert_one_of "$(deliver_commits b --on-conflict theirs): $(query_remote "SELECT budget FROM projects")" "ok: 530"
