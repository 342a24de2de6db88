#!/usr/bin/env bash
# After a sync has stopped at a conflict, `reset --hard origin/main` discards the conflicting commit, at the latest after its hint was followed.
# Promise: merging.md#undoing-commits; a hint names a command that lets the refused one succeed.
# Cause: the accepted claim stays recorded, so settle_commits (client/src/sync/claim.rs) asks for a `pull`, which stops at the same conflict.
# CONTROL=1 leaves out the claim's local write.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT); CREATE LOCAL TABLE work_queue (issue_id INTEGER)" \
  "INSERT INTO issues VALUES (1, NULL)" a b
local_write="INSERT INTO work_queue VALUES (1)"; [ -z "${CONTROL:-}" ] || local_write=
kill -STOP "${node_process_ids[1]}"
ANABRANCH_RETRY_TIMEOUT=1s try_claim b "UPDATE issues SET owner = 'ada' WHERE id = 1 AND owner IS NULL; $local_write"
kill -CONT "${node_process_ids[1]}"
# A copy delivers the claim, if the node has dropped the first request.
cp -a b copy
sync_clones copy
commit_sql b "INSERT INTO issues VALUES (2, 'bob')"
push_sql a "INSERT INTO issues VALUES (2, 'ann')"
try_command b sync
try_command b reset --hard origin/main || { try_command b pull; try_command b reset --hard origin/main; }
assert_one_of "$(query_rows b "SELECT id, owner FROM issues")" "1,ada;2,ann"
