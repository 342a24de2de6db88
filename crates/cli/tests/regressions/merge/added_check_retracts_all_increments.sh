#!/usr/bin/env bash
# A conflict with a CHECK that a migration adds retracts only the violating increment of a MERGE SUM cell.
. "$(dirname "$0")/../common.sh"
constraint=${CONTROL:+CHECK (budget >= 0)}
create_database "CREATE TABLE projects (id TEXT PRIMARY KEY, budget INTEGER MERGE SUM $constraint)" "INSERT INTO projects VALUES ('p-1', 100)" a b
push_sql a "UPDATE projects SET budget = budget + 500"
push_sql a "UPDATE projects SET budget = budget - 10"
push_sql a "UPDATE projects SET budget = budget - 550"
commit_sql b "UPDATE projects SET budget = budget - 60"
publish_migration a "ALTER TABLE projects ADD CONSTRAINT is_funded CHECK (budget >= 0)"
assert_one_of "$(deliver_commits b --on-conflict ours): $(query_remote "SELECT budget FROM projects")" "ok: 530" "conflict: 40"
