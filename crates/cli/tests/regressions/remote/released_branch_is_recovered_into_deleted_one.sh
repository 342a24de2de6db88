#!/usr/bin/env bash
# A branch of release 0.1.0, which has no ID, is not recovered into a deleted branch that has its name in the backup.
# CONTROL=1 gives the deleted branch another name.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
deleted_name=task; [ -z "${CONTROL:-}" ] || deleted_name=other
run_command b switch -c $deleted_name
push_sql b "DELETE FROM t"
run_command . backup "$cluster_url/a" backup
run_command a remote delete-branch $deleted_name
run_command a switch -c task
push_sql a "INSERT INTO t VALUES (2)"
stop_nodes TERM 1

binary=$current_binary
start_cluster
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command a push --recover || { run_command a remote delete-branch task; run_command a push --recover; }
run_command a sync
assert_one_of "$(query_rows a "SELECT id FROM t")" "1;2"
