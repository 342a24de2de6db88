#!/usr/bin/env bash
# Promise (merging.md): a clone stores the recent log, and fetches more only "if a merge needs more". The revert of a recent assignment
# now fails offline with `unavailable`, because an unrelated resolution has since undone an old delete.
# Cause (inferred): ActionSearch::list_candidates loads the target of every later retraction of a parent's delete, although the
# revert affects none of its rows.
# CONTROL=1 leaves out that resolution.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE events (id INTEGER PRIMARY KEY);
  CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL)" \
  "INSERT INTO users (id) VALUES (1), (2), (3); INSERT INTO tasks VALUES (1, 2)" a b
push_sql a "DELETE FROM users WHERE id = 1"
commit_sql b "UPDATE users SET name = 'keep' WHERE id = 1"
for index in {1..300}; do push_sql a "INSERT INTO events VALUES ($index)"; done
push_sql a "UPDATE tasks SET owner = 3"
assignment_id=$(get_head_id a)
[ -n "${CONTROL:-}" ] || run_command b sync --on-conflict ours
run_command . clone "$cluster_url/a" c
stop_nodes KILL 1
assert_one_of "$(get_outcome c revert "$assignment_id")" ok
