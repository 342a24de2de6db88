#!/usr/bin/env bash
# A branch without an ID is not recovered into a deleted branch of its name, also if the clone had pushed but not pulled their
# deleted source. The hint recovers it.
released_binary=$(realpath -m "$(dirname "${ANABRANCH_RELEASED_BINARY:-absent}")/../96a49a3/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 96a49a3 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
run_command a switch -c release
commit_sql a "INSERT INTO t VALUES (2)"
run_command a push
run_command a switch -c task
run_command b switch -c task origin/release
run_command a remote delete-branch release
push_sql b "DELETE FROM t WHERE id = 1"
run_command . backup "$cluster_url/a" backup
run_command a remote delete-branch task
push_sql a "INSERT INTO t VALUES (3)"
stop_nodes TERM 1

binary=$current_binary
start_cluster
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command a push --recover || { run_command a remote delete-branch task; run_command a push --recover; }
run_command a sync
assert_one_of "$(query_rows a "SELECT id FROM t")" "1;2;3"
