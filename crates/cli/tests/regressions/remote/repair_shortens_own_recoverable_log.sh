#!/usr/bin/env bash
# The repair of a damaged row does not shorten the log that the clone can recover.
# CONTROL=1 leaves out the damage.
. "$(dirname "$0")/../common.sh"
create_marker_database a
run_command . clone "$cluster_url/a" b --store store
run_command . backup "$cluster_url/a" backup
for index in {1..300}; do run_command b sql "INSERT INTO events VALUES (-$index, '')" --commit edit --sync; done
[ -n "${CONTROL:-}" ] || corrupt_marker store || fail_setup "the store has no copy of the marker"
run_command b verify --repair
run_command b sync

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command b push --recover
assert_one_of "$(query_remote "SELECT count(*) FROM events WHERE id < 0")" 300
