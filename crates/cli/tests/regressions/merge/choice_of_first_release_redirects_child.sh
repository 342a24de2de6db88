#!/usr/bin/env bash
# Release 0.1.0 resolved two different inserts of one key cell by cell. A child of the losing insert conflicts, also if the node starts from
# a write index that 0.1.0 or 0.2.0 has stored. ANABRANCH_RELEASED_BINARY is d29060c.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
require_idle_machine
second_binary=${released_binary%/*/*}/96a49a3/anabranch
[ -x "$released_binary" ] && [ -x "$second_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY, and 96a49a3 beside it"; exit 77; }
current_binary=$binary binary=$released_binary
initialize_cluster 1
# This replaces the wait of two minutes for a checkpoint.
set_node_limit checkpoint_entry_count 1
start_cluster
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues)" "INSERT INTO issues (id) VALUES (1)" a b child
push_sql a "INSERT INTO issues VALUES (9, 'first')"
sync_clones child
commit_sql child "INSERT INTO comments VALUES (1, 9)"
commit_sql b "INSERT INTO issues VALUES (9, 'second')"
run_command b sync --on-conflict ours
run_command . backup "$cluster_url/a" first_backup
sleep 2
stop_nodes TERM 1

binary=$second_binary
start_cluster
push_sql b "INSERT INTO issues (id) VALUES (2)"
sleep 2
stop_nodes TERM 1

binary=$current_binary
start_cluster
query="SELECT title FROM comments JOIN issues ON issue = issues.id"
assert_one_of "$(get_outcome child sync): $(query_remote "$query")" "conflict: "
run_command child remote delete-database --id "$("$binary" -C child remote status --json | jq -r '.databases[0].id')"
run_command . restore first_backup "$cluster_url/a"
run_command child merge --abort
assert_one_of "$(get_outcome child sync): $(query_remote "$query")" "conflict: "
