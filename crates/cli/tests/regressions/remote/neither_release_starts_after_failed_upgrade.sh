#!/usr/bin/env bash
# A cluster that cannot replay a switch of 0.1.0 still starts with 0.1.0, as its error and the manual prescribe.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
require_idle_machine
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
initialize_cluster "${NODE_COUNT:-3}"
start_cluster
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, email TEXT);
  CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE); CREATE TABLE profiles (id INTEGER PRIMARY KEY, address TEXT)" \
  "INSERT INTO issues VALUES (1, 'bob', NULL), (2, 'ada', NULL); INSERT INTO users VALUES (1, 'ada'), (2, 'bob');
  INSERT INTO profiles VALUES (1, 'ada@x'), (2, 'bob@x')" a b
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" unrelated
# 0.1.0 computes a wrong result for this join.
apply_migration a "UPDATE issues SET email = profiles.address FROM users JOIN profiles USING (id) WHERE users.name = issues.owner"
run_command a push --upgrade --stage
[ -n "${CONTROL:-}" ] || push_sql b "INSERT INTO issues VALUES (3, 'ada', NULL)"
run_command a push --upgrade
stop_nodes TERM $(seq $node_count)
export ANABRANCH_RETRY_TIMEOUT=5s

binary=$current_binary
start_nodes $(seq $node_count)
has_outcome() { grep -qs "with the earlier release" node*.log || are_all_nodes_voting; }
wait_until 30 has_outcome || fail_setup "the cluster neither serves nor names the earlier release after 30 s"
if grep -ahm 1 "with the earlier release" node*.log; then
  stop_nodes TERM $(seq $node_count)
  binary=$released_binary
  start_nodes $(seq $node_count)
  wait_until 10 are_all_nodes_voting || tail -qn 1 node*.log
fi
assert_one_of "$(query_remote "SELECT id FROM t" "$cluster_url/unrelated")" 1
