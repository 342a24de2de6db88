#!/usr/bin/env bash
# `branch -d before-recovery` is refused while that branch has the only copy of acknowledged rows that a restore lost.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE filler (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
[ -n "${CONTROL:-}" ] || run_command . backup "$cluster_url/a" backup
push_sql a "INSERT INTO t VALUES (2)"
# The control takes a backup that has row 2.
[ -z "${CONTROL:-}" ] || run_command . backup "$cluster_url/a" backup
start_serve a
write_commits 1 270 1 "INSERT INTO filler VALUES ({index})"
run_command . clone "$cluster_url/a" b

stop_nodes KILL 1
rm -r remote
initialize_cluster 1
start_cluster
run_command . restore backup "$cluster_url/a"
run_command b push --recover
run_command b sync
try_command b branch -d before-recovery
try_command b switch before-recovery
assert_one_of "$(query_rows b "SELECT id FROM t")" "1;2"
