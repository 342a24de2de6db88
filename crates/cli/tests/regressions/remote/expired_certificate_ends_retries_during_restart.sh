#!/usr/bin/env bash
# While one node has an expired certificate and the other two restart, `sync` retries until its timeout and `watch` keeps
# trying, as they do while that node is down.
# CONTROL=1 does not start the node with the expired certificate.
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs openssl faketime
reserve_ports
run_command . cluster init --data remote --tls --addresses "$(seq -s , -f 127.0.0.1:%g $((base_port + 1)) $((base_port + 3)))"
node_count=3 cluster_url=anabranch://$(seq -s , -f 127.0.0.1:%g $((base_port + 1)) $((base_port + 3)))
export ANABRANCH_TOKEN=$(<remote/admin.token) ANABRANCH_CA_FILE=$PWD/remote/ca.pem
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
stop_nodes TERM 3
openssl req -new -key remote/node3/node.key -subj /CN=127.0.0.1 -out node3.csr &&
  faketime 2020-01-01 openssl x509 -req -in node3.csr -CA remote/ca.pem -CAkey remote/ca.key -set_serial 3 -days 90 \
    -extfile <(echo subjectAltName=IP:127.0.0.1) -out remote/node3/node.pem || fail_setup "openssl failed"
[ -n "${CONTROL:-}" ] || start_nodes 3
timeout 40 "$binary" -C b watch -n 1 &
watcher_id=$!
sleep 2

stop_nodes KILL 1 2
commit_sql a "INSERT INTO t VALUES (2)"
get_outcome a sync --retry-timeout 30s >outcome &
sync_id=$!
sleep 2
start_nodes 1 2
wait $sync_id
wait $watcher_id
assert_one_of "watch: $?, sync: $(<outcome)" "watch: 0, sync: ok"
