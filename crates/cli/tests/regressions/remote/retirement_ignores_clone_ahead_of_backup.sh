#!/usr/bin/env bash
# After a restore, an unforced retirement waits for a clone that has called the restored remote and was refused with `history_mismatch`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (1, 'a')" a
# The control clones before the backup, which then has a record of the clone.
[ -z "${CONTROL:-}" ] || { run_command . clone "$cluster_url/a" b; run_command a remote clones; }
run_command . backup "$cluster_url/a" backup
[ -n "${CONTROL:-}" ] || run_command . clone "$cluster_url/a" b
push_sql b "INSERT INTO t VALUES (2, 'b')"

stop_nodes KILL 1
rm -r remote
initialize_cluster 1
start_cluster
run_command . restore backup "$cluster_url/a"
[ "$(get_outcome b sync)" = history_mismatch ] || fail_setup "the sync of clone b did not fail with history_mismatch"
publish_migration a "UPDATE t SET v = upper(v)"
run_command a sync
try_command a remote clones
outcome=refused
if try_command a remote retire-version 1; then
  try_command b migrate
  try_command b push --recover
  outcome=$(query_remote "SELECT id FROM t")
fi
assert_one_of "$outcome" refused "1;2"
