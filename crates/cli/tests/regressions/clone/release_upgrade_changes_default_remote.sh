#!/usr/bin/env bash
# After a release upgrade, `sync` of main in a clone without `origin` still uses the first remote that was added.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
initialize_cluster 1
start_cluster
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)"
run_command a remote add production "$cluster_url/production"
run_command a remote add sandbox "$cluster_url/sandbox"
run_command a push production
run_command a switch -c experiment
commit_sql a "INSERT INTO issues VALUES (7)"
run_command a push sandbox
[ -z "${CONTROL:-}" ] || run_command a switch main
stop_nodes TERM 1

binary=$current_binary
start_cluster
[ -n "${CONTROL:-}" ] || run_command a switch main
commit_sql a "INSERT INTO issues VALUES (2)"
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT id FROM issues" "$cluster_url/production")" \
  "ok: 1;2" "not_found: 1" "usage: 1"
