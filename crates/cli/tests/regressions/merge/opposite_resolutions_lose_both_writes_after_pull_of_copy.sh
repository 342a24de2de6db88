#!/usr/bin/env bash
# Promise (merging.md#resolving): opposite resolutions conflict. A clone and its copy resolve an update against a delete in opposite ways.
# If the copy has pulled once before, both syncs succeed, and the row has the value from before both writes.
# Cause: the first pull of a copy settles its inherited commits, so both clones resolve them as private commits.
# OUTAGE=1 adds an unanswered push of the original, which hid the bug before a390baef. CONTROL=1 leaves out the first pull.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE tasks (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO tasks VALUES (1, 'old')" a b
commit_sql b "UPDATE tasks SET title = 'new'"
cp -a b copy
[ -n "${CONTROL:-}" ] || run_command copy pull
push_sql a "DELETE FROM tasks"
if [ -n "${OUTAGE:-}" ]; then
  kill -STOP "${node_process_ids[1]}"
  get_outcome b push --retry-timeout 100ms
  kill -CONT "${node_process_ids[1]}"
fi
run_command b pull --on-conflict ours
run_command copy pull --on-conflict theirs
run_command b sync
get_outcome copy sync
assert_one_of "$(query_remote "SELECT title FROM tasks")" new ""
