#!/usr/bin/env bash
# `push --recover` creates a missing database again only after a forced recovery, only with an admin token, and not if
# another database has its ID. A plain push never does.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (2)" b
write_token=$("$binary" token create --role write --remote "$cluster_url" --json | jq -er .token) || fail_setup "no token was created"
run_command . backup "$cluster_url/b" backup
for name in a b; do run_command $name remote delete-database --id "$("$binary" -C $name remote status --json | jq -r '.databases[] | select(.name == "'$name'").id')"; done
run_command . restore backup "$cluster_url/renamed"
outcomes=$(get_outcome a push --recover)

sleep 1
stop_nodes KILL 1 2
wait_until 30 try_command . cluster recover --config remote/node3/config.toml --accept-data-loss || fail_setup "cluster recover failed"
outcomes+=" $(get_outcome a push) $(ANABRANCH_TOKEN=$write_token get_outcome a push --recover) $(get_outcome b push --recover)"
outcomes+=" $(get_outcome a push --recover)"
assert_one_of "$outcomes: $(query_remote "SELECT id FROM t")" "not_found not_found unauthorized not_found ok: 1"
