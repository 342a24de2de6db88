#!/usr/bin/env bash
# A node that returns to its former host and its old disk catches up before it votes, also if a replica was promoted meanwhile.
. "$(dirname "$0")/../common.sh"
unshare -rm mount -t tmpfs tmpfs /dev/shm || { echo "requires mount namespaces"; exit 77; }
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
get_address() { echo "127.0.0.1:$((base_port + $1))"; }
has_voters() { [ "$(list_voters | sort | paste -sd ' ')" = "$1" ]; }
is_replica_serving() { "$binary" remote status --url "anabranch://$(get_address 4)" --retry-timeout 1s &>/dev/null; }
add_replica() {
  run_command . cluster init --data remote --addresses "$(get_address 4)"
  start_nodes 4
  run_command . remote add-node "$(get_address 4)" --replica --url "$cluster_url"
  wait_until 20 is_replica_serving || fail_setup "node 4 does not serve after 20 s"
  sleep 1
}

# Node 2 moves with its address to a standby host. With CONTROL=1 node 4 joins after that move instead of before it.
[ -n "${CONTROL:-}" ] || add_replica
stop_nodes TERM 2
cp -a remote/node2 standby
unshare -rm sh -c "mount -t tmpfs tmpfs /dev/shm && exec '$binary' server --config standby/config.toml" &>standby.log &
node_process_ids[2]=$!
wait_until 20 has_voters "1 2 3" || fail_setup "node 2 does not vote on the standby host after 20 s"
[ -z "${CONTROL:-}" ] || add_replica

# Node 4 replaces node 3.
run_command . remote add-node "$(get_address 4)" --url "$cluster_url"
wait_until 20 has_voters "1 2 3 4" || fail_setup "node 4 does not vote after 20 s"
run_command . remote remove-node "$(get_address 3)" --url "$cluster_url"
stop_nodes TERM 3
cluster_url=anabranch://$(get_address 1),$(get_address 2),$(get_address 4)
wait_until 20 has_voters "1 2 4" || fail_setup "the voters are not 1, 2 and 4 after 20 s"

# Nodes 1 and 2 acknowledge a push. Both then go down, and node 2 is started on its first host again.
stop_nodes TERM 4
push_sql a "INSERT INTO t VALUES (2)"
stop_nodes KILL 1 2
start_nodes 2 4
export ANABRANCH_RETRY_TIMEOUT=8s
assert_one_of "$(query_remote "SELECT id FROM t")" "1;2" "clone failed: unavailable"
