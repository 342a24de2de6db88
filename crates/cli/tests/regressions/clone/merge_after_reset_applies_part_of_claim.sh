#!/usr/bin/env bash
# After `reset --hard HEAD~1`, `merge origin/main` applies either all rows of an accepted claim in doubt or none.
# Promise: merging.md#claims, "Those local writes apply together with the pull that brings the claim's other rows".
# Cause: settle_pulled_claim (client/src/pending/claim.rs) searches only the entries after the index of the claim's parent entry. The reset
# shortens the log, so the merge appends the claim's commit at or below that index. The next sync applies the local writes.
# CONTROL=1 runs `fetch` instead of the reset.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT); CREATE LOCAL TABLE work_queue (issue_id INTEGER)" \
  "INSERT INTO issues VALUES (1, NULL)" a b
push_sql b "INSERT INTO issues VALUES (2, NULL)"
kill -STOP "${node_process_ids[1]}"
ANABRANCH_RETRY_TIMEOUT=1s try_claim b "UPDATE issues SET owner = 'ada' WHERE id = 1 AND owner IS NULL; INSERT INTO work_queue VALUES (1)"
kill -CONT "${node_process_ids[1]}"
# A copy delivers the claim, if the node has dropped the first request.
cp -a b copy
sync_clones copy
if [ -z "${CONTROL:-}" ]; then run_command b reset --hard HEAD~1; else run_command b fetch; fi
try_command b merge origin/main
assert_one_of "$(query_rows b "SELECT count(owner), (SELECT count(*) FROM work_queue) FROM issues WHERE id = 1")" 0,0 1,1
