#!/usr/bin/env bash
# A cluster of release 0.1.0 without `listen_address` serves after the upgrade steps of CHANGELOG.md while one of three voters is down.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
require_idle_machine
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
initialize_cluster 3
start_cluster
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a
stop_nodes KILL 3
push_sql a "INSERT INTO issues VALUES (2)"
stop_nodes TERM 1 2

[ -n "${CONTROL:-}" ] || binary=$current_binary
start_nodes 1 2
commit_sql a "INSERT INTO issues VALUES (3)"
outcome=$(get_outcome a sync --retry-timeout 15s)
tail -n 1 node2.log
assert_one_of "$outcome" ok
