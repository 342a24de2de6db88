#!/usr/bin/env bash
# Promise (command-line.md): "Verbs mean what they mean in Git"; `~N` and `^` have no other definition in the docs.
# `merge BRANCH` followed by `reset --hard HEAD~1` (or `revert HEAD`) must undo the merge or be refused.
# Cause: checkout.rs select_earlier_commits takes `~1` as the log without its last commit, not as the first parent.
# Only the empty merge commit is removed, both commands exit with 0, and the next sync publishes the branch's writes.
# CONTROL=1 resets to the ID of the former head.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1), (2)" a
run_command a switch -c experiment
commit_sql a "DELETE FROM issues"
run_command a switch main
commit_sql a "INSERT INTO issues VALUES (3)"
revision=HEAD~1
[ -z "${CONTROL:-}" ] || revision=$(get_head_id a)
run_command a merge experiment
[ "$(get_outcome a reset --hard "$revision")" = ok ] || exit 0
run_command a sync
assert_one_of "$(query_remote "SELECT id FROM issues")" "1;2;3"
