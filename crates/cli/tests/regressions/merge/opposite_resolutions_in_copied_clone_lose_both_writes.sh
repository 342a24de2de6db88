#!/usr/bin/env bash
# Promise: no concurrent write is lost silently. A clone and its copy resolve an update against a delete in opposite ways.
# Both syncs succeed, and the row has the value from before both writes, which neither side chose.
# Cause: the unpushed commits of a copy are in doubt because the original has them too. The pull settles
# them, so they count as private, neither resolution confirms its winner, and the two retractions merge.
# CONTROL=1 makes the same choice in both clones.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE tasks (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO tasks VALUES (1, 'old')" a b
commit_sql b "UPDATE tasks SET title = 'new'"
cp -a b copy
push_sql a "DELETE FROM tasks"
run_command b pull --on-conflict ours
run_command copy pull --on-conflict "$([ -n "${CONTROL:-}" ] && echo ours || echo theirs)"
run_command b sync
get_outcome copy sync
assert_one_of "$(query_remote "SELECT title FROM tasks")" new ""
