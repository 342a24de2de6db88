#!/usr/bin/env bash
# An unforced retirement is refused while a known clone may hold undelivered work at that version, and `push --recover` delivers
# the acknowledged commits that a restore has lost.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (1, 'a')" a b
commit_sql b "INSERT INTO t VALUES (2, 'b')"
publish_migration a "UPDATE t SET v = upper(v)"
run_command a sync
run_command a remote clones
run_command . backup "$cluster_url/a" backup
run_command b migrate
run_command b sync

stop_nodes KILL 1
rm -r remote
initialize_cluster 1
start_cluster
run_command . restore backup "$cluster_url/a"
# CONTROL=1 omits the refused sync, so the remote keeps the record of the backup.
[ -n "${CONTROL:-}" ] || [ "$(get_outcome b sync)" = history_mismatch ] || fail_setup "the sync of clone b did not fail with history_mismatch"
try_command a remote clones
try_command a remote retire-version 1
try_command b push --recover
try_command b push --recover
try_command b sync
assert_one_of "$(query_remote "SELECT * FROM t")" "1,A;2,B"
