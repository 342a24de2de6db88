#!/usr/bin/env bash
# After both parts of a lost history are recovered with `theirs`, a row whose key was updated and that was then deleted stays deleted.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE filler (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1), (2)" a
run_command . backup "$cluster_url/a" backup
# The control leaves out the key update.
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE t SET id = 9 WHERE id = 2"
start_serve a
write_commits 1 270 1 "INSERT INTO filler VALUES ({index})"
push_sql a "DELETE FROM t WHERE id > 1"
run_command . clone "$cluster_url/a" b

stop_nodes KILL 1
rm -r remote
initialize_cluster 1
start_cluster
run_command . restore backup "$cluster_url/a"
run_command b push --recover
try_command a push --recover || run_command a resolve --theirs
run_command a sync
assert_one_of "$(query_remote "SELECT id FROM t")" 1
