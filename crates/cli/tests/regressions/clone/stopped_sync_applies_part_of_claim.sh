#!/usr/bin/env bash
# A sync that stops at a conflict applies either all rows of an accepted claim or none, and the resolution leaves all.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT); CREATE LOCAL TABLE work_queue (issue_id INTEGER)" \
  "INSERT INTO issues VALUES (1, NULL)" a b
kill -STOP "${node_process_ids[1]}"
ANABRANCH_RETRY_TIMEOUT=1s try_claim b "UPDATE issues SET owner = 'ada' WHERE id = 1 AND owner IS NULL; INSERT INTO work_queue VALUES (1)"
kill -CONT "${node_process_ids[1]}"
run_command b sql "INSERT INTO issues VALUES (2, 'bob')"
[ -n "${CONTROL:-}" ] || push_sql a "INSERT INTO issues VALUES (2, 'ann')"
query="SELECT count(owner), (SELECT count(*) FROM work_queue) FROM issues WHERE id = 1"
try_command b sync
row_counts=$(query_rows b "$query")
try_command b resolve --ours
assert_one_of "$row_counts, then $(query_rows b "$query")" "0,0, then 1,1" "1,1, then 1,1"
