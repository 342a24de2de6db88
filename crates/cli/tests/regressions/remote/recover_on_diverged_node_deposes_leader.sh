#!/usr/bin/env bash
# `cluster recover` is refused while the cluster has a leader, also with the configuration of a diverged node.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a b
recover_cluster() { "$binary" cluster recover --config "remote/node$1/config.toml" --accept-data-loss; }
has_alarm() { "$binary" cluster status --data remote --json | jq -e '.nodes[0].alarm' >/dev/null; }
has_voter_count() { [ "$(list_voters | wc -l)" = "$1" ]; }

# "Lost voters": nodes 1 and 2 are lost with a push that node 3 lacks, and node 2 is replaced. The control has no such push.
stop_nodes KILL 3
[ -n "${CONTROL:-}" ] || push_sql a "INSERT INTO t VALUES (1)"
stop_nodes KILL 1 2
start_nodes 3
wait_until 20 recover_cluster 3 || fail_setup "the first recovery has not succeeded after 20 s"
rm -r remote/node2/data
[ -z "${CONTROL:-}" ] || rm -r remote/node1/data
start_nodes 2
wait_until 20 has_voter_count 2 || fail_setup "node 2 does not vote after 20 s"
push_sql b "INSERT INTO t VALUES (2)"

# Node 1 returns and raises its alarm, while nodes 2 and 3 serve.
start_nodes 1
if [ -z "${CONTROL:-}" ]; then wait_until 20 has_alarm; else wait_until 20 has_voter_count 3; fi || fail_setup "node 1 is not ready after 20 s"
push_sql b "INSERT INTO t VALUES (3)"

outcome=refused
! recover_cluster 1 || outcome=ok
sleep 3
"$binary" cluster status --data remote
assert_one_of "$outcome: $(query_remote "SELECT id FROM t")" "refused: 2;3"
