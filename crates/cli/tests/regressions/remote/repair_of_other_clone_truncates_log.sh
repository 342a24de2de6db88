#!/usr/bin/env bash
# The repair of one clone does not shorten the log that another clone of its store can recover.
. "$(dirname "$0")/../common.sh"
restore_backup() {
  run_command . remote delete-database --url "$cluster_url/a" --id "$("$binary" remote status --url "$cluster_url/a" --json | jq -r '.databases[] | select(.name == "a") | .id')"
  run_command . restore "$1" "$cluster_url/a"
}
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . clone "$cluster_url/a" older --store store
run_command . backup "$cluster_url/a" backup
for index in {1..300}; do run_command older sql "INSERT INTO t VALUES ($index)" --commit edit --sync; done
create_marker_database other
run_command . clone "$cluster_url/other" damaged --store store
if [ -z "${CONTROL:-}" ]; then
  corrupt_marker store || fail_setup "the store has no copy of the marker"
  run_command damaged verify --repair
fi
run_command older verify
push_sql older "INSERT INTO t VALUES (301)"

restore_backup backup
try_command older push --recover
assert_one_of "$(query_remote "SELECT count(*) FROM t")" 301
