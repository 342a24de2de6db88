#!/usr/bin/env bash
# After two clones have overruled each other many times, the winner's reverts show each of its earlier values in turn.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, value INTEGER)" "INSERT INTO t VALUES (1, 0)" a other
assert_value() { run_command a sync; assert_one_of "$(query_rows a "SELECT value FROM t") $(query_remote "SELECT value FROM t")" "$1 $1"; }

commit_ids=()
for index in {1..30}; do
  [ -n "${CONTROL:-}" ] || run_command other sql "UPDATE t SET value = -$index" --commit edit --sync --on-conflict ours
  commit_sql a "UPDATE t SET value = $index"
  commit_ids[index]=$(get_head_id a)
  run_command a sync --on-conflict ours
done
assert_one_of "$(get_outcome a revert "${commit_ids[5]}")" conflict
for index in {30..22}; do
  run_command a revert "${commit_ids[index]}"
  revert_id=$(get_head_id a)
  assert_value $((index - 1))
done
run_command a revert "$revert_id"
assert_value 22
run_command a revert "${commit_ids[@]:3:20}"
assert_value 2
