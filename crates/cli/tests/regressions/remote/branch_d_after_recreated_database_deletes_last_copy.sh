#!/usr/bin/env bash
# `branch -d` refuses to lose commits. It asks the remote before it deletes a pushed branch that is not merged.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
run_command . backup "$cluster_url/a" backup
run_command b switch -c feature
push_sql b "INSERT INTO t VALUES (2)"
run_command b switch main

stop_nodes KILL 1
rm -r remote
initialize_cluster 1
start_cluster
# The admin creates the database again from a clone. The control restores the backup instead.
if [ -n "${CONTROL:-}" ]; then
  run_command . restore backup "$cluster_url/a"
else
  run_command a remote add replacement "$cluster_url/a"
  run_command a push replacement
fi
try_command b branch -d feature
assert_one_of "$("$binary" -C b branch | tr -d '* ' | paste -sd ' ')" "feature main"
