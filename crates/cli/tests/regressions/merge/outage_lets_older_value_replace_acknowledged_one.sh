#!/usr/bin/env bash
# An outage does not change the result of two opposite resolutions. Clone c has kept the owner that a has discarded, so its sync
# stops, and the acknowledged owner stays unless c chooses otherwise.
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
require_stop c "cell tasks 1"
require_discards c "tasks 1 owner" sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT owner FROM tasks")" a
