#!/usr/bin/env bash
# A `gc` on a branch with a newer schema version does not shorten the log that main can recover.
. "$(dirname "$0")/../common.sh"
restore_backup() {
  run_command . remote delete-database --url "$cluster_url/a" --id "$("$binary" remote status --url "$cluster_url/a" --json | jq -r '.databases[] | select(.name == "a") | .id')"
  run_command . restore "$1" "$cluster_url/a"
}
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
for index in {1..300}; do run_command a sql "INSERT INTO t VALUES ($index)" --commit edit --sync; done
run_command a switch -c work
publish_migration a "ALTER TABLE t ADD COLUMN note TEXT"
run_command a sync
[ -n "${CONTROL:-}" ] || run_command a gc
run_command a switch main
push_sql a "INSERT INTO t VALUES (301)"

restore_backup backup
try_command a push --recover
assert_one_of "$(query_remote "SELECT count(*) FROM t")" 301
