#!/usr/bin/env bash
# A leader whose certificate has expired hands over, so the two voters with valid certificates serve pushes and clones.
# CONTROL=1 stops that leader instead.
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs openssl faketime
reserve_ports
run_command . cluster init --data remote --tls --addresses "$(seq -s , -f 127.0.0.1:%g $((base_port + 1)) $((base_port + 3)))"
node_count=3 cluster_url=anabranch://$(seq -s , -f 127.0.0.1:%g $((base_port + 1)) $((base_port + 3)))
export ANABRANCH_TOKEN=$(<remote/admin.token) ANABRANCH_CA_FILE=$PWD/remote/ca.pem

# The certificate of node 1 expires in 20 s.
expiry_time=$((SECONDS + 20))
openssl req -new -key remote/node1/node.key -subj /CN=127.0.0.1 -out node1.csr &&
  faketime -f -$((86400 - 20)) openssl x509 -req -in node1.csr -CA remote/ca.pem -CAkey remote/ca.key -set_serial 1 -days 1 \
    -extfile <(echo subjectAltName=IP:127.0.0.1) -out remote/node1/node.pem || fail_setup "openssl failed"
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
until leader=$(list_voters | head -n 1); [ "$leader" = 1 ]; do
  stop_nodes TERM "$leader"
  start_nodes "$leader"
  wait_until 10 are_all_nodes_voting && ((SECONDS < expiry_time - 2)) || fail_setup "node 1 does not lead before its certificate expires"
done
sleep $((expiry_time + 2 - SECONDS))

for number in 2 3; do
  stop_nodes TERM $number
  start_nodes $number
  sleep 2
done
[ -z "${CONTROL:-}" ] || stop_nodes KILL 1
commit_sql a "INSERT INTO t VALUES (2)"
assert_one_of "$(get_outcome a sync --retry-timeout 30s): $(query_remote "SELECT id FROM t")" "ok: 1;2"
