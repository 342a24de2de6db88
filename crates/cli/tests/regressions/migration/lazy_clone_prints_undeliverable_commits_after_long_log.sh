#!/usr/bin/env bash
# The commands in the hint for undeliverable commits work in a lazy clone whose root has expired and whose log has many chunks.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1; set_node_limit root_retention_seconds 1; start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "$(render_series 5000) INSERT INTO t SELECT i, printf('%050d', i) FROM series" a
for index in 1 2 3 4; do push_sql a "UPDATE t SET v = 'theirs' WHERE id % 25 = 10 + $index"; done
# With an unrestricted token, the chunks stay readable until the node's next garbage collection.
admin_token=$ANABRANCH_TOKEN ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
export ANABRANCH_DAEMON=off
run_command . clone "$cluster_url/a" b --lazy --ephemeral
commit_sql b "UPDATE t SET v = 'mine' WHERE id = 77"
commit_id=$(get_head_id b)
ANABRANCH_TOKEN=$admin_token publish_migration a "UPDATE t SET v = v || 'x'"
ANABRANCH_TOKEN=$admin_token run_command a remote retire-version 1 --force
sleep 6
rm -rf b/.anabranch/cache
results="$(get_outcome b sync --migrate) $(get_outcome b sync --migrate):"
for revision in retired-version-1 "${commit_id:0:12}"; do results+=" $("$binary" -C b show "$revision" | grep -c mine)"; done
assert_one_of "$results $(get_outcome b log retired-version-1) $("$binary" -C b log retired-version-1 | grep -c '^commit ')" "schema_version ok: 1 1 ok 6"
