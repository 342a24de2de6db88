#!/usr/bin/env bash
# After the restore of an older backup, `backup` refuses a directory that has the only copy of a branch which the remote has lost.
# CONTROL=1 creates the branch before the older backup, so that the restore loses only its second commit.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a
delete_database() {
  run_command . remote delete-database --url "$cluster_url/a" --id "$("$binary" remote status --url "$cluster_url/a" --json | jq -r '.databases[0].id')"
}
[ -n "${CONTROL:-}" ] || run_command . backup "$cluster_url/a" weekly
run_command a switch -c feature
push_sql a "INSERT INTO issues VALUES (2)"
[ -z "${CONTROL:-}" ] || run_command . backup "$cluster_url/a" weekly
push_sql a "INSERT INTO issues VALUES (3)"
run_command . backup "$cluster_url/a" hourly
delete_database
run_command . restore weekly "$cluster_url/a"
outcome=$(get_outcome . backup "$cluster_url/a" hourly)
delete_database
run_command . restore hourly "$cluster_url/a"
assert_one_of "$outcome, $(get_outcome . clone "$cluster_url/a" b --branch feature)" "history_mismatch, ok"
assert_one_of "$(query_rows b "SELECT id FROM issues")" "1;2;3"

# A second restore of one backup adds no mark to main.
run_command . backup "$cluster_url/a" monthly
run_command b switch -c second
push_sql b "INSERT INTO issues VALUES (4)"
run_command . backup "$cluster_url/a" daily
delete_database
run_command . restore monthly "$cluster_url/a"
assert_one_of "$(get_outcome . backup "$cluster_url/a" daily)" history_mismatch

# A branch that is deleted after main has advanced is not lost.
run_command . clone "$cluster_url/a" c
push_sql c "INSERT INTO issues VALUES (5)"
run_command . backup "$cluster_url/a" monthly
run_command c remote delete-branch feature
assert_one_of "$(get_outcome . backup "$cluster_url/a" monthly)" ok
