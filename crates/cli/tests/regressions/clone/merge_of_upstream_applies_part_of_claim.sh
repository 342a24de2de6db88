#!/usr/bin/env bash
# `merge origin/main` applies either all rows of an accepted claim in doubt or none.
# Promise: merging.md#claims, "Those local writes apply together with the pull that brings the claim's other rows".
# Cause: only merge_into_mirror (client/src/merging/stages/remote.rs) calls settle_pulled_claim. The merge of a revision brings the claim's
# commit without its local writes. CONTROL=1 runs `pull` instead.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT); CREATE LOCAL TABLE work_queue (issue_id INTEGER)" \
  "INSERT INTO issues VALUES (1, NULL)" a b
kill -STOP "${node_process_ids[1]}"
ANABRANCH_RETRY_TIMEOUT=1s try_claim b "UPDATE issues SET owner = 'ada' WHERE id = 1 AND owner IS NULL; INSERT INTO work_queue VALUES (1)"
kill -CONT "${node_process_ids[1]}"
# This sync delivers the claim, if the node has dropped the first request, and stops at a conflict.
run_command b sql "INSERT INTO issues VALUES (2, 'bob')"
push_sql a "INSERT INTO issues VALUES (2, 'ann')"
try_command b sync
run_command b reset --hard
if [ -z "${CONTROL:-}" ]; then try_command b merge origin/main; else try_command b pull; fi
assert_one_of "$(query_rows b "SELECT count(owner), (SELECT count(*) FROM work_queue) FROM issues WHERE id = 1")" 0,0 1,1
