#!/usr/bin/env bash
# A CHECK conflict of a MERGE SUM cell retracts only the newest opposing increment, and keeps the earlier acknowledged ones.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id TEXT PRIMARY KEY, budget INTEGER MERGE SUM CHECK (budget >= 0))" \
  "INSERT INTO projects VALUES ('p-1', 100)" a b
push_sql a "UPDATE projects SET budget = budget + 500"
push_sql a "UPDATE projects SET budget = budget - 10"
[ -z "${CONTROL:-}" ] || sync_clones b
push_sql a "UPDATE projects SET budget = budget - 550"
commit_sql b "UPDATE projects SET budget = budget - 60"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT budget FROM projects")" "ok: 530" "conflict: 40"
