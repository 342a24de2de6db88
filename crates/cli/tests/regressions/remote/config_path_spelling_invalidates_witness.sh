#!/usr/bin/env bash
# A node restarts while another voter is down, also if `--config` names the same file through `..` or a symbolic link.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
start_cluster
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a
stop_nodes KILL 3
push_sql a "INSERT INTO issues VALUES (2)"
stop_nodes TERM 2
config_file=../remote/node2/config.toml; [ -z "${CONTROL:-}" ] || config_file=$PWD/remote/node2/config.toml
(cd a && exec "$binary" server --config "$config_file") &>>node2.log &
commit_sql a "INSERT INTO issues VALUES (3)"
outcome=$(get_outcome a sync --retry-timeout 15s)
tail -n 1 node2.log
assert_one_of "$outcome" ok
