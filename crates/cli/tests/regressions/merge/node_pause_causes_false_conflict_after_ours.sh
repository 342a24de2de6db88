#!/usr/bin/env bash
# Promise (MRG-17, BRF-11): equal values merge, also if the node paused for 2 s during the sync of another clone.
# Both sides have owner = 3, but the sync of c reports a `cell` conflict.
# Cause: as in node_pause_changes_result_of_ours. The commit of b stays in doubt, so `ours` retracts the write that c has overwritten.
# CONTROL=1 leaves out the pause.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner INTEGER)" "INSERT INTO tasks VALUES (1, 1)" a b c
push_sql a "UPDATE tasks SET owner = 2"
sync_clones c
commit_sql b "UPDATE tasks SET owner = 3"
if [ -z "${CONTROL:-}" ]; then
  kill -STOP "${node_process_ids[1]}"
  { sleep 2; kill -CONT "${node_process_ids[1]}"; } &
fi
run_command b sync --on-conflict ours
commit_sql c "UPDATE tasks SET owner = 3"
assert_one_of "$(get_outcome c sync)" ok
