#!/usr/bin/env bash
# A recovered commit conflicts with a write that was acknowledged after the restore, whatever the new node's clock says.
. "$(dirname "$0")/../common.sh"
require_programs faketime
create_database "CREATE TABLE jobs (id TEXT PRIMARY KEY, owner TEXT, step INTEGER)" \
  "INSERT INTO jobs VALUES ('a', NULL, 0), ('b', NULL, 0)" a
run_command . backup "$cluster_url/a" backup
start_serve a
write_commits 1 300 1 "UPDATE jobs SET step = {index} WHERE id = 'b'"
run_command . clone "$cluster_url/a" recent
push_sql recent "UPDATE jobs SET owner = 'before restore' WHERE id = 'a'"

stop_nodes KILL 1
rm -r remote
initialize_cluster 1
clock_offset=$([ -n "${CONTROL:-}" ] && echo +0 || echo -5m)
LD_PRELOAD=$(faketime -m -f +0 printenv LD_PRELOAD) FAKETIME=$clock_offset FAKETIME_DONT_FAKE_MONOTONIC=1 start_nodes 1
wait_until 30 are_all_nodes_voting || fail_setup "the new node does not serve after 30 s"
run_command . restore backup "$cluster_url/a"
run_command . clone "$cluster_url/a" new
push_sql new "UPDATE jobs SET owner = 'after restore' WHERE id = 'a'"
outcome=$(get_outcome recent push --recover)
assert_one_of "$outcome: $(query_remote "SELECT owner FROM jobs WHERE id = 'a'")" "conflict: after restore"
