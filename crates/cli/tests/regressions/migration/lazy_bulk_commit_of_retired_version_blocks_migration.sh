#!/usr/bin/env bash
# After a forced retirement, a lazy clone keeps its bulk commit on a branch, prints its rows, and syncs again.
# Promise: `migrate` keeps undeliverable commits on a branch and fails once; an expired root never keeps a clone from delivering its work.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1; set_node_limit root_retention_seconds 1; start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "$(render_series 40000) INSERT INTO t SELECT i, hex(randomblob(30)) FROM series" a
# The rows must differ from the trees of the first commit, which the log keeps.
push_sql a "UPDATE t SET v = 'second' WHERE id % 10 = 2"
# With an unrestricted token, the chunks stay readable until the node's next garbage collection.
token=$("$binary" -C a token create --role write --database a --json | jq -r .token)
export ANABRANCH_DAEMON=off
ANABRANCH_TOKEN=$token run_command . clone "$cluster_url/a" b --lazy
ANABRANCH_TOKEN=$token commit_sql b "UPDATE t SET v = 'mine' WHERE id > $([ -n "${CONTROL:-}" ] && echo 39000 || echo 25000)"
publish_migration a "UPDATE t SET v = v || 'x'"
run_command a remote retire-version 1 --force
sleep 6
ANABRANCH_TOKEN=$token
assert_one_of "$(get_outcome b sync --migrate), $(get_outcome b sync --migrate), $(get_outcome b show retired-version-1)" "schema_version, ok, ok"
