#!/usr/bin/env bash
# A pause of the node for 2 s does not change the result of `ours`: a write that has overwritten the discarded one conflicts,
# and its equal value stands after the choice.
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
require_stop c "cell tasks 1"
require_discards c "tasks 1 owner;tasks 1 owner" sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT owner FROM tasks")" 3
