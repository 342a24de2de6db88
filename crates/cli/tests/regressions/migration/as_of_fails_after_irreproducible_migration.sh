#!/usr/bin/env bash
# Under 0.1.0 a clone commits, migrates, commits again and syncs. After the release upgrade, `sql --as-of` reads that second commit, although
# its late ancestor cannot pass the irreproducible migration again. Only the table that this affects is refused.
# CONTROL=1 publishes a migration that 0.1.0 computes correctly. ANABRANCH_RELEASED_BINARY is d29060c.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
initialize_cluster 1
# This replaces the wait of two minutes for a checkpoint.
set_node_limit checkpoint_entry_count 1
sed -i '1i log_level = "debug"' remote/node1/config.toml
start_cluster
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, email TEXT); CREATE TABLE notes (id INTEGER PRIMARY KEY);
  CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE); CREATE TABLE profiles (id INTEGER PRIMARY KEY, address TEXT)" \
  "INSERT INTO issues VALUES (1, 'bob', NULL), (2, 'ada', NULL); INSERT INTO users VALUES (1, 'ada'), (2, 'bob');
  INSERT INTO profiles VALUES (1, 'ada@x'), (2, 'bob@x')" a b
commit_sql b "INSERT INTO issues VALUES (3, 'ada', NULL)"
condition="USING (id)"
[ -z "${CONTROL:-}" ] || condition="ON profiles.id = users.id"
publish_migration a "UPDATE issues SET email = profiles.address FROM users JOIN profiles $condition WHERE users.name = issues.owner"
run_command b migrate
commit_sql b "INSERT INTO notes VALUES (1)"
revision=$(get_head_id b)
push_sql a "INSERT INTO notes VALUES (2)"
sync_clones b
run_command b sql "SELECT id FROM notes" --as-of "$revision"
# The second checkpoint from now on has the migration's result, and the third shows that it is durable.
count_checkpoints() { grep -c "wrote a checkpoint" node1.log; }
push_until_checkpoint() { push_sql a "INSERT INTO notes SELECT max(id) + 10 FROM notes"; [ "$(count_checkpoints)" -ge "$1" ]; }
wait_until 120 push_until_checkpoint $(($(count_checkpoints) + 3)) || fail_setup "the node has not written 3 checkpoints after 120 s"
stop_nodes TERM 1

binary=$current_binary
start_cluster
is_marked() { "$binary" remote status --url "$cluster_url" | grep -q irreproducible; }
[ -n "${CONTROL:-}" ] || wait_until 120 is_marked || fail_setup "migration 2 is not listed as irreproducible after 120 s"
assert_one_of "$(get_outcome b sql "SELECT id FROM notes" --as-of "$revision")" ok
assert_one_of "$("$binary" -C b sql "SELECT id FROM notes" --as-of "$revision" --format csv | tail -n +2)" 1
[ -n "${CONTROL:-}" ] || assert_one_of "$(get_outcome b sql "SELECT id FROM issues" --as-of "$revision")" refused
