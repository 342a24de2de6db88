#!/usr/bin/env bash
# Each revision of the branch that an abort keeps has a replayed increment at most once, also on the remote after a merge of that branch.
# A branch that starts at one merges without repeating an increment.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE totals (id INTEGER PRIMARY KEY, value INTEGER NOT NULL MERGE SUM)" "INSERT INTO totals VALUES (1, 0)" a
apply_migration a "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
for increment in 1 10; do commit_sql a "UPDATE totals SET value = value + $increment"; done
commit_sql a "INSERT INTO notes VALUES (1)"
run_command a migrate abort
# list_totals CLONE BRANCH
list_totals() {
  local count
  for count in 0 1 2 3 4 5; do
    run_command "$1" switch --create "earlier$count" "$2~$count"
    query_rows "$1" "SELECT value FROM totals"
  done | paste -sd ' '
}
assert_one_of "$(list_totals a aborted-migration-2)" "11 11 11 1 11 1"
run_command a switch main
run_command a migrate --from a.migrations --priority normal
run_command a merge aborted-migration-2
run_command a push --upgrade
run_command . clone "$cluster_url/a" b
for count in 1 2 3 4; do
  run_command b switch --create "earlier$count" "main~$count"
  assert_one_of "$(query_rows b "SELECT value FROM totals")" 1 11
done
run_command a merge earlier1
assert_one_of "$(query_rows a "SELECT value, (SELECT count(*) FROM notes) FROM totals")" 11,1
