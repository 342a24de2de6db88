#!/usr/bin/env bash
# `cluster status` shows each node's role while one node has an expired certificate, as it does while that node is down.
# CONTROL=1 does not start that node.
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs openssl faketime
reserve_ports
run_command . cluster init --data remote --tls --addresses "$(seq -s , -f 127.0.0.1:%g $((base_port + 1)) $((base_port + 3)))"
node_count=3 cluster_url=anabranch://$(seq -s , -f 127.0.0.1:%g $((base_port + 1)) $((base_port + 3)))
export ANABRANCH_TOKEN=$(<remote/admin.token) ANABRANCH_CA_FILE=$PWD/remote/ca.pem
start_cluster
stop_nodes TERM 3
openssl req -new -key remote/node3/node.key -subj /CN=127.0.0.1 -out node3.csr &&
  faketime 2020-01-01 openssl x509 -req -in node3.csr -CA remote/ca.pem -CAkey remote/ca.key -set_serial 3 -days 90 \
    -extfile <(echo subjectAltName=IP:127.0.0.1) -out remote/node3/node.pem || fail_setup "openssl failed"
[ -n "${CONTROL:-}" ] || { start_nodes 3; sleep 2; }
assert_one_of "$(get_outcome . cluster status --data remote)" ok
