#!/usr/bin/env bash
# A choice of `theirs` changes nothing that the remote has, so another clone's next update of the cell meets no conflict.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, value INTEGER)" "INSERT INTO t VALUES (1, 0)" a loser other
update_count=8; [ -z "${CONTROL:-}" ] || update_count=7
commit_ids=()
for ((index = 1; index <= update_count; index++)); do
  push_sql a "UPDATE t SET value = $index"
  commit_ids+=("$(get_head_id a)")
done
run_command loser pull
run_command loser revert "${commit_ids[@]}"
push_sql a "UPDATE t SET value = 100"
run_command other pull
run_command loser sync --on-conflict theirs
commit_sql other "UPDATE t SET value = 200"
assert_one_of "$(get_outcome other sync): $(query_remote "SELECT value FROM t")" "ok: 200"
