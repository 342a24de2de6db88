#!/usr/bin/env bash
# A branch that was pushed but never pulled is not recovered into a deleted branch that has its name in the backup.
# Promise: operations.md#backups, "`push --recover` then fails until you delete the remote's branch or give yours another name".
# Cause: require_same_branch (client/src/sync/upstream.rs) takes the first commit after the last pulled entry as a commit of the branch.
# After a `push` of main without a pull, that is a commit of main, which the deleted branch has inherited. CONTROL=1 syncs main instead.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a b
commit_sql b "INSERT INTO t VALUES (1)"
if [ -z "${CONTROL:-}" ]; then run_command b push; else run_command b sync; fi
sync_clones a
run_command a switch -c work
push_sql a "DELETE FROM t"
run_command . backup "$cluster_url/a" backup
run_command a remote delete-branch work
run_command b switch -c work
commit_sql b "INSERT INTO t VALUES (2)"
run_command b push

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command b push --recover
try_command b sync
assert_one_of "$(query_rows b "SELECT id FROM t")" "1;2"
