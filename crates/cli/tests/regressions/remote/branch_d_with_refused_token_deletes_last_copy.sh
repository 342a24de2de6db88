#!/usr/bin/env bash
# After a restore into a new cluster, `branch -d` keeps a lost branch also while the clone still has a token of the former cluster.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
run_command a switch -c task
push_sql a "INSERT INTO t VALUES (1)"
run_command a switch main
former_token=$ANABRANCH_TOKEN
stop_nodes KILL 1
rm -r remote
initialize_cluster 1
start_cluster
run_command . restore backup "$cluster_url/a"
[ -z "${CONTROL:-}" ] || former_token=$ANABRANCH_TOKEN
ANABRANCH_TOKEN=$former_token try_command a branch -d task
outcome=lost
! try_command a switch task || outcome=$(query_rows a "SELECT id FROM t")
assert_one_of "$outcome" 1
