#!/usr/bin/env bash
# The default branch does not compute an irreproducible migration either. While the remote is unavailable it refuses the file,
# and afterwards it takes the published result. ANABRANCH_RELEASED_BINARY is d29060c.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
require_idle_machine
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
initialize_cluster 1
# This replaces the wait of two minutes for a checkpoint.
set_node_limit checkpoint_entry_count 1
start_cluster
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, email TEXT);
  CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE); CREATE TABLE profiles (id INTEGER PRIMARY KEY, address TEXT)" \
  "INSERT INTO issues VALUES (1, 'bob', NULL), (2, 'ada', NULL); INSERT INTO users VALUES (1, 'ada'), (2, 'bob');
  INSERT INTO profiles VALUES (1, 'ada@x'), (2, 'bob@x')" a b
publish_migration a "UPDATE issues SET email = profiles.address FROM users JOIN profiles USING (id) WHERE users.name = issues.owner"
push_sql a "INSERT INTO users VALUES (3, 'eve')"
sleep 2
stop_nodes TERM 1

binary=$current_binary
start_cluster
is_marked() { "$binary" remote status --url "$cluster_url" | grep -q irreproducible; }
wait_until 20 is_marked || fail_setup "migration 2 is not listed as irreproducible after 20 s"
query="SELECT id, email FROM issues"
expected_rows=$(query_remote "$query")
try_command b pull
stop_nodes TERM 1
assert_one_of "$(get_outcome b migrate --from a.migrations): $(query_rows b "$query")" "unavailable: 1,;2,"
start_cluster
assert_one_of "$(get_outcome b migrate --from a.migrations): $(query_rows b "$query")" "ok: $expected_rows"
