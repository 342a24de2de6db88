#!/usr/bin/env bash
# A node that returns to its former host and its old disk catches up before it votes, also if a replica was promoted meanwhile.
. "$(dirname "$0")/../common.sh"
require_idle_machine
unshare -rm mount -t tmpfs tmpfs /dev/shm || { echo "requires mount namespaces"; exit 77; }
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
read -r leader moved replaced < <(list_voters | paste -sd ' ')
get_address() { echo "127.0.0.1:$((base_port + $1))"; }
has_voter_count() { [ "$(list_voters | wc -l)" = "$1" ]; }
is_replica_serving() { "$binary" remote status --url "anabranch://$(get_address 4)" --retry-timeout 1s &>/dev/null; }
add_replica() {
  run_command . cluster init --data remote --addresses "$(get_address 4)"
  start_nodes 4
  run_command . remote add-node "$(get_address 4)" --replica --url "$cluster_url"
  wait_until 20 is_replica_serving || fail_setup "node 4 does not serve after 20 s"
  sleep 1
}

# A follower moves with its address to a standby host. With CONTROL=1 node 4 joins after that move instead of before it.
[ -n "${CONTROL:-}" ] || add_replica
stop_nodes TERM "$moved"
cp -a "remote/node$moved" standby
unshare -rm sh -c "mount -t tmpfs tmpfs /dev/shm && exec '$binary' server --config standby/config.toml" &>standby.log &
node_process_ids[moved]=$!
wait_until 20 has_voter_count 3 || fail_setup "node $moved does not vote on the standby host after 20 s"
[ -z "${CONTROL:-}" ] || add_replica

# Node 4 replaces the other follower.
run_command . remote add-node "$(get_address 4)" --url "$cluster_url"
wait_until 20 has_voter_count 4 || fail_setup "node 4 does not vote after 20 s"
run_command . remote remove-node "$(get_address "$replaced")" --url "$cluster_url"
stop_nodes KILL "$replaced"
cluster_url=anabranch://$(get_address "$leader"),$(get_address "$moved"),$(get_address 4)
wait_until 20 has_voter_count 3 || fail_setup "the cluster does not have 3 voters after 20 s"

# The leader and the moved node acknowledge a push. Both then go down, and the latter is started on its first host again.
stop_nodes KILL 4
push_sql a "INSERT INTO t VALUES (2)"
stop_nodes KILL "$leader" "$moved"
start_nodes "$moved" 4
export ANABRANCH_RETRY_TIMEOUT=8s
assert_one_of "$(query_remote "SELECT id FROM t")" "1;2" "clone failed: unavailable"
