#!/usr/bin/env bash
# A `migrate` during which another process switches to a pushed branch succeeds or is cancelled. It does not report a restored remote.
# CONTROL=1 leaves out the switch.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" publisher a
run_command a switch -c draft
push_sql a "INSERT INTO t VALUES (2)"
run_command a switch main
publish_migration publisher "ALTER TABLE t ADD COLUMN v TEXT"

# The paused node holds `migrate` at its request for the migrations of `main`.
kill -STOP "${node_process_ids[1]}"
"$binary" --json -C a migrate >result.json &
migrator_id=$!
has_socket() { ls -l /proc/$migrator_id/fd | grep -q socket:; }
wait_until 10 has_socket || fail_setup "migrate has not connected after 10 s"
[ -n "${CONTROL:-}" ] || run_command a switch draft
kill -CONT "${node_process_ids[1]}"
wait $migrator_id
cat result.json
try_command a migrate status
assert_one_of "$(jq -r '.error.code // "ok"' result.json)" ok cancelled
