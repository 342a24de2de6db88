#!/usr/bin/env bash
# The local writes of a claim that is settled after a refused push apply once, and no hint asks to repeat them.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT); CREATE LOCAL TABLE work_queue (issue_id INTEGER)" \
  "INSERT INTO issues VALUES (1, NULL)" a b
local_write="INSERT INTO work_queue VALUES (1)"
kill -STOP "${node_process_ids[1]}"
ANABRANCH_RETRY_TIMEOUT=1s try_claim b "UPDATE issues SET owner = 'ada' WHERE owner IS NULL; $local_write"
kill -CONT "${node_process_ids[1]}"
# The copy delivers the claim, as the attempt without an answer may have.
cp -a b copy
run_command copy sync
if [ "${VARIANT:-}" = upgrade ]; then
  [ -n "${CONTROL:-}" ] || publish_migration a "ALTER TABLE issues ADD COLUMN note TEXT"
else
  commit_sql b "INSERT INTO issues VALUES (2, 'bob')"
  [ -n "${CONTROL:-}" ] || push_sql a "INSERT INTO issues VALUES (2, 'ann')"
fi
output=$(try_command b sync 2>&1)
echo "$output"
[[ $output != *"repeat the claim's statements on local tables"* ]] || run_command b sql "$local_write"
# The claim's rows arrive with the merge that the conflict has stopped.
try_command b resolve --ours
assert_one_of "$(query_rows b "SELECT issue_id, owner FROM work_queue LEFT JOIN issues ON id = issue_id")" 1,ada
