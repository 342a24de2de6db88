#!/usr/bin/env bash
# While the remote is unavailable, `origin/main` is the state that a clone has just synced, also after a recovery.
# Promise: command-line.md, "`REMOTE/BRANCH` is the state that was last fetched, unless the clone has pushed or pulled a later one".
# Cause: check_out_remote_branch (client/src/revisions/checkout.rs) compares only entry indexes. A local branch from before the restore
# has an index of the lost log, which is longer than the recovered one. CONTROL=1 leaves out that branch.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
for index in {1..5}; do push_sql a "INSERT INTO t VALUES ($index)"; done
[ -n "${CONTROL:-}" ] || run_command a branch work
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command a push --recover
run_command a sync
stop_nodes KILL 1
assert_one_of "$(get_outcome a diff origin/main --retry-timeout 200ms)" ok
