#!/usr/bin/env bash
# Promise (docs/upgrading.md#irreproducible-migrations): the stored rows of a published migration are final, and it is never computed again.
# After the release upgrade, a branch runs `migrate --from-branch main` (or with SOURCE=files, `migrate --from DIRECTORY`) and `merge origin/main`.
# Both succeed without a warning, and the branch has other rows than main although it has no commit of its own.
# Cause: require_reproducible (client/src/upgrade/mod.rs) asks the remote only for REMOTE/BRANCH, and the local main still holds the run of the
# earlier release, so it lists no irreproducible version. apply_migration asks the remote about a file only if its strict plan fails.
# CONTROL=1 publishes a migration that 0.1.0 computes correctly. ANABRANCH_RELEASED_BINARY is d29060c.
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
[ -z "${CONTROL:-}" ] || condition="ON profiles.id = users.id"
publish_migration a "UPDATE issues SET email = profiles.address FROM users JOIN profiles $condition WHERE users.name = issues.owner"
push_sql a "INSERT INTO users VALUES (3, 'eve')"
run_command b migrate
sync_clones b
sleep 2
stop_nodes TERM 1

binary=$current_binary
start_cluster
is_marked() { "$binary" remote status --url "$cluster_url" | grep -q irreproducible; }
[ -n "${CONTROL:-}" ] || wait_until 20 is_marked || fail_setup "migration 2 is not listed as irreproducible after 20 s"
sync_clones b
run_command b switch task
source_options=(--from-branch main)
[ "${SOURCE:-}" != files ] || source_options=(--from a.migrations)
try_command b migrate "${source_options[@]}" || exit 0
try_command b merge origin/main || exit 0
assert_one_of "$(query_rows b "SELECT id, email FROM issues")" "$(query_remote "SELECT id, email FROM issues")"
