#!/usr/bin/env bash
# A local branch that starts from a pushed branch can be pushed after that branch was merged and deleted on the remote.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a b
run_command b switch -c first
push_sql b "INSERT INTO issues VALUES (2)"
run_command b switch -c second
commit_sql b "INSERT INTO issues VALUES (3)"

run_command a merge origin/first
run_command a sync
[ -n "${CONTROL:-}" ] || run_command a remote delete-branch first

outcome=$(get_outcome b push)
[ "$outcome" != ok ] || { run_command . clone "$cluster_url/a" c --branch second; outcome=$(query_rows c "SELECT id FROM issues"); }
assert_one_of "$outcome" "1;2;3"
