#!/usr/bin/env bash
# A clone can recover its own commit after a pull that copied the remote's rows instead of its entries.
. "$(dirname "$0")/../common.sh"
initialize_cluster 1
[ -n "${CONTROL:-}" ] || set_node_limit tree_difference_commit_count 100
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a writer
run_command . backup "$cluster_url/a" backup
push_sql a "INSERT INTO t VALUES (0)"
start_serve writer
write_commits 1 260 1 "INSERT INTO t VALUES ({index})"
run_command a sync
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command a push --recover
assert_one_of "$(query_remote "SELECT count(*) FROM t WHERE id = 0")" 1
