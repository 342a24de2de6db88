#!/usr/bin/env bash
# If a commit removes the cause of a conflict between the refusal of a late push and the pull, the sync delivers that push whole.
# Cause: the clone has the conflicts of one state and the entries of a later one. Its merge of those entries has no
# conflict, but it treats the reported ones as open, so `theirs` discards a valid insert.
. "$(dirname "$0")/../common.sh"
require_idle_machine
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY); CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues)" "INSERT INTO issues VALUES (1)" a b
commit_sql b "INSERT INTO comments VALUES (7, 1)"
publish_migration a "CREATE TABLE totals (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO totals SELECT 1, count(*) FROM comments"
run_command b migrate --priority normal
push_sql a "DELETE FROM issues"
run_command a revert HEAD
[ -z "${CONTROL:-}" ] || run_command a sync
# The revert arrives before the first request that follows the refusal.
push_revert_after_refusal() { [ "$(read_metric 'pushes_total{verdict="conflict"}')" = 0 ] || "$1" -C a sync; }
export -f push_revert_after_refusal read_metric
start_intercepting_proxy b bash -c 'push_revert_after_refusal "$0"' "$binary"
run_command b sync --on-conflict theirs
# A resolution is a fault only if it was made on a state that has the revert.
parent_id=$("$binary" -C b log -n 1 --json | jq -r '.commits[0] | select(.message | startswith("Resolve")) | .parents[0]')
[ -z "$parent_id" ] || "$binary" -C b log -n 1 "$parent_id" | grep -q Revert || fail_setup "the revert arrived after the pull of clone b"
assert_one_of "$(query_remote "SELECT (SELECT count(*) FROM issues) AS issue_count, (SELECT count(*) FROM comments) AS comment_count")" "1,1"
