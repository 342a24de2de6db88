#!/usr/bin/env bash
# If the only surviving voter has lost a file with chunks of one database, `cluster recover` still resumes the other database.
# CONTROL=1 keeps the file.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
set_node_limit checkpoint_entry_count 20
start_cluster
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, payload TEXT)" \
  "$(render_series 100000) INSERT INTO events SELECT i, iif(i = 70000, '$marker', hex(randomblob(100))) FROM series" a
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" b
for id in {1..50}; do push_sql b "INSERT INTO t VALUES ($id)"; done
sleep 1
stop_nodes KILL 1 2 3
# A follower copies the push into one segment of its own. The leader's segments also hold its checkpoint and the other database.
file=$(find $(list_marker_files remote) -size +20M | head -n 1)
[[ $file =~ ^remote/node([0-9])/data/store/ ]] || fail_setup "no segment has only the rows of the first database"
survivor=${BASH_REMATCH[1]}
[ -n "${CONTROL:-}" ] || rm "$file"

start_nodes $survivor
sleep 3
timeout 30 "$binary" cluster recover --config remote/node$survivor/config.toml --accept-data-loss
tail -n 1 node$survivor.log
assert_one_of "$(query_remote "SELECT count(*) FROM t" "$cluster_url/b")" 50
