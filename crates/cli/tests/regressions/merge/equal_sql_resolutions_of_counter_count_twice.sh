#!/usr/bin/env bash
# Equal SQL resolutions of one CHECK conflict of a MERGE SUM cell count once when their branches are merged.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id TEXT PRIMARY KEY, budget INTEGER MERGE SUM CHECK (budget >= 0))" \
  "INSERT INTO projects VALUES ('p-1', 100)" a b
push_sql a "UPDATE projects SET budget = budget - 70"
commit_sql b "UPDATE projects SET budget = budget - 60"
run_command b switch -c feature
if [ -z "${CONTROL:-}" ]; then
  [ "$(get_outcome b merge origin/main)" = conflict ] || fail_setup "the merge has no conflict"
  run_command b resolve --sql "UPDATE projects SET budget = 0"
fi
run_command b switch main
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync has no conflict"
run_command b resolve --sql "UPDATE projects SET budget = 0"
assert_one_of "$(get_outcome b merge feature): $(query_rows b "SELECT budget FROM projects")" "ok: 0" "conflict: 0"
