#!/usr/bin/env bash
# A lazy clone without any work migrates from a retired version, although the migration fills a local table from synced rows.
# Promise: after `root_expired`, `sync --migrate` makes the clone usable again.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1; set_node_limit root_retention_seconds 1; start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, v TEXT)" \
  "$(render_series 5000) INSERT INTO t SELECT i, hex(randomblob(30)) FROM series" a
# With an unrestricted token, the chunks stay readable until the node's next garbage collection.
token=$("$binary" -C a token create --role write --database a --json | jq -r .token)
export ANABRANCH_DAEMON=off
ANABRANCH_TOKEN=$token run_command . clone "$cluster_url/a" b --lazy --ephemeral
push_sql a "UPDATE t SET v = 'new' WHERE id = 2000"
publish_migration a "INSERT INTO notes SELECT id, v FROM t WHERE id = 2000"
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1
sleep 6
ANABRANCH_TOKEN=$token
assert_one_of "$(get_outcome b sync --migrate): $(query_rows b "SELECT id FROM notes")" "ok: 2000"
