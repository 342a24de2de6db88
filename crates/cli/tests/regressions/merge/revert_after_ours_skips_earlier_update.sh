#!/usr/bin/env bash
# A revert shows the value that the reverted commit's author had, however many updates of the cell a choice has kept.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, value INTEGER)" "INSERT INTO t VALUES (1, 0)" a other
update_count=8; [ -z "${CONTROL:-}" ] || update_count=7
push_sql a "UPDATE t SET value = 100"
run_command other sql "UPDATE t SET value = -1" --commit edit --sync --on-conflict ours
commit_ids=()
for ((index = 1; index <= update_count; index++)); do
  commit_sql a "UPDATE t SET value = $index"
  commit_ids+=("$(get_head_id a)")
done
run_command a sync --on-conflict ours
run_command a revert "${commit_ids[@]}"
run_command a sync
assert_one_of "$(query_rows a "SELECT value FROM t") $(query_remote "SELECT value FROM t")" "100 100"
