#!/usr/bin/env bash
# The work of a branch reaches main, also if its user reverts a commit of a version that main has retired, or resolves a conflict
# with one, while the remote does not answer.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO t VALUES (1, 'zero')" a
push_sql a "INSERT INTO t VALUES (2, 'wrong')"
commit_id=$(get_head_id a)
run_command a switch -c work
sync_clones a
run_command a switch main
push_sql a "UPDATE t SET name = 'main' WHERE id = 1"
publish_migration a "ALTER TABLE t ADD COLUMN note TEXT"
sync_clones a
run_command a switch work
run_command a migrate --from a.migrations
run_command a push --upgrade
push_sql a "UPDATE t SET name = 'work' WHERE id = 1"
# A revert that is reset leaves the rows of version 1 in the store.
run_command a revert "$commit_id"
run_command a reset --hard HEAD~1
run_command a remote retire-version 1 --branch main --force
stop_nodes TERM 1
assert_one_of "$(get_outcome a revert "$commit_id")" unavailable
commit_sql a "DELETE FROM t WHERE id = 2"
assert_one_of "$(get_outcome a merge main --on-conflict ours)" unavailable
start_cluster
run_command a merge main --on-conflict ours
sync_clones a
run_command a switch main
sync_clones a
outcome=$(get_outcome a merge work)
try_command a sync
assert_one_of "$outcome: $(query_remote "SELECT name FROM t")" "ok: work"
