#!/usr/bin/env bash
# Promise (MRG-17, BRF-11): equal values merge, also after an unanswered push of another clone and its `branch -D`.
# Both sides have owner = 3, but the sync of c reports a `cell` conflict.
# Cause: record_pushed_commits stores the commit in doubt as pushed, so `ours` retracts the write that c has overwritten.
# CONTROL=1 leaves out the pause.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner INTEGER)" "INSERT INTO tasks VALUES (1, 1)" a b c
push_sql a "UPDATE tasks SET owner = 2"
sync_clones c
run_command b branch unused
commit_sql b "UPDATE tasks SET owner = 3"
if [ -z "${CONTROL:-}" ]; then
  kill -STOP "${node_process_ids[1]}"
  get_outcome b push --retry-timeout 100ms
  kill -CONT "${node_process_ids[1]}"
fi
run_command b branch -D unused
run_command b sync --on-conflict ours
commit_sql c "UPDATE tasks SET owner = 3"
assert_one_of "$(get_outcome c sync)" ok
