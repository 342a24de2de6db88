#!/usr/bin/env bash
# Promise (BRF-11, MRG-3): an outage may cost time, but never a right answer, and no conflict is false.
# Clone c has given up its only write with `theirs`. After an outage, its next `sync --on-conflict ours` still replaces the acknowledged
# owner of a with the older one of b. Without a policy that sync stops at a conflict.
# Cause: as in node_pause_changes_result_of_ours. Both failed pushes stay in doubt, so `theirs` confirms the write that `ours` retracts.
# CONTROL=1 leaves out the outage.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO tasks VALUES (1, NULL)" a b c
push_sql b "UPDATE tasks SET owner = 'b'"
commit_sql a "UPDATE tasks SET owner = 'a'"
commit_sql c "UPDATE tasks SET owner = 'c'"
[ -n "${CONTROL:-}" ] || kill -STOP "${node_process_ids[1]}"
for clone in a c; do get_outcome $clone push --retry-timeout 100ms; done
kill -CONT "${node_process_ids[1]}"
run_command c pull --on-conflict theirs
run_command a sync --on-conflict ours
run_command c sync --on-conflict ours
assert_one_of "$(query_remote "SELECT owner FROM tasks")" a
