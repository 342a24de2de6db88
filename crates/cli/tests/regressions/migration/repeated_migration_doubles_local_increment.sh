#!/usr/bin/env bash
# A write to a local table counts once after `migrate abort` and `migrate`, also if another branch has the aborted version.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY);
  CREATE LOCAL TABLE budget (id INTEGER PRIMARY KEY, spent INTEGER MERGE SUM); INSERT INTO budget VALUES (1, 0)" "INSERT INTO issues VALUES (1)" a
apply_migration a "CREATE LOCAL TABLE seen (id INTEGER PRIMARY KEY); INSERT INTO seen SELECT id FROM issues"
run_command a sql "UPDATE budget SET spent = spent + 5"
[ -n "${CONTROL:-}" ] || run_command a branch before-abort
run_command a migrate abort
run_command a migrate --from a.migrations --priority normal
assert_query_result "SELECT spent FROM budget" 5
