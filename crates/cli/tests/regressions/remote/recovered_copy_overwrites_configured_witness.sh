#!/usr/bin/env bash
# A node with a configured `witness_file` resumes after a restart while another voter is down, also after a copy of it ran on its
# host as "Diverged nodes" step 4 describes.
# CONTROL=1 gives the copy a witness of its own, which the manual does not ask for.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
mkdir run
for number in 1 2 3; do sed -i "1i witness_file = \"$PWD/run/$number.witness\"" remote/node$number/config.toml; done
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
stop_nodes TERM 2
cp -a remote/node2 copy
rm -r remote/node2/data
start_nodes 2
wait_until 30 are_all_nodes_voting || fail_setup "node 2 does not vote after 30 s"
push_sql a "INSERT INTO t VALUES (2)"
sleep 2.5

copy_address=127.0.0.1:$((base_port + 6))
echo other >copy/node.credential
sed -i "1i listen_address = \"$copy_address\"" copy/config.toml
[ -z "${CONTROL:-}" ] || sed -i 's/2\.witness/copy.witness/' copy/config.toml
"$binary" server --config copy/config.toml &>copy.log &
copy_process_id=$!
wait_until 20 try_command . cluster recover --config copy/config.toml --address "$copy_address" --accept-data-loss || tail -n 1 copy.log
kill $copy_process_id
wait $copy_process_id

stop_nodes KILL 2 3
start_nodes 2
assert_one_of "$(query_remote "SELECT id FROM t")" "1;2"
