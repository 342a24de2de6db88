#!/usr/bin/env bash
# After a restore has lost a pushed branch and the remote has told the clone so, `branch -d` refuses to delete the last copy of its commits.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
[ -n "${CONTROL:-}" ] || run_command . backup "$cluster_url/a" backup
run_command a switch -c task
commit_sql a "INSERT INTO t VALUES (1)"
run_command a push
# The control takes a backup that has the branch.
[ -z "${CONTROL:-}" ] || run_command . backup "$cluster_url/a" backup

stop_nodes KILL 1
rm -r remote
initialize_cluster 1
start_cluster
run_command . restore backup "$cluster_url/a"
try_command a push
run_command a switch main
try_command a branch -d task

outcome=lost
! try_command a switch task || outcome=$(query_rows a "SELECT id FROM t")
! try_command . clone "$cluster_url/a" b --branch task || outcome=$(query_rows b "SELECT id FROM t")
assert_one_of "$outcome" 1
