#!/usr/bin/env bash
# A node that 0.1.0 stopped just after a switch starts with the current release and serves all its databases.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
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
stop_nodes TERM 1

binary=$current_binary
start_nodes 1
wait_until 15 are_all_nodes_voting || tail -n 2 node1.log
export ANABRANCH_RETRY_TIMEOUT=1s
assert_one_of "$(query_remote "SELECT id FROM t" "$cluster_url/unrelated")" 1
