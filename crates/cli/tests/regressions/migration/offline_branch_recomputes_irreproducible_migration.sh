#!/usr/bin/env bash
# A branch does not compute an irreproducible migration of the local main, also while the remote is unavailable.
# Promise: migrations.md#irreproducible-migrations; the stored rows of a published migration are final.
# Cause: require_reproducible_on_main (client/src/upgrade/mod.rs) ignores a remote that does not answer, and the local check with
# refresh_runs finds nothing on a synced main. The later `merge origin/main` does not compare the results of the migration.
# CONTROL=1 leaves the remote running. ANABRANCH_RELEASED_BINARY is d29060c.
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
run_command b branch task
condition="USING (id)"
publish_migration a "UPDATE issues SET email = profiles.address FROM users JOIN profiles $condition WHERE users.name = issues.owner"
push_sql a "INSERT INTO users VALUES (3, 'eve')"
run_command b migrate
sync_clones b
sleep 2
stop_nodes TERM 1

binary=$current_binary
start_cluster
is_marked() { "$binary" remote status --url "$cluster_url" | grep -q irreproducible; }
wait_until 20 is_marked || fail_setup "migration 2 is not listed as irreproducible after 20 s"
sync_clones b
run_command b switch task
[ -n "${CONTROL:-}" ] || stop_nodes TERM 1
try_command b migrate --from-branch main || exit 0
[ -n "${CONTROL:-}" ] || start_cluster
try_command b merge origin/main || exit 0
assert_one_of "$(query_rows b "SELECT id, email FROM issues")" "$(query_remote "SELECT id, email FROM issues")"
