#!/usr/bin/env bash
# A clone that is ahead of the backup can push what the remote lost. Only a new clone lacks the commits that directly follow the backup.
# With VARIANT=recovery, the trigger is an earlier recovery instead of a new clone of the store.
. "$(dirname "$0")/../common.sh"
restore_backup() {
  run_command . remote delete-database --url "$cluster_url/a" --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
  run_command . restore "$1" "$cluster_url/a"
}
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . clone "$cluster_url/a" older --store store
run_command . backup "$cluster_url/a" backup
for index in {1..300}; do run_command older sql "INSERT INTO t VALUES ($index)" --commit edit --sync; done

if [ "${VARIANT:-}" = recovery ]; then
  run_command . backup "$cluster_url/a" recent_backup
  push_sql older "INSERT INTO t VALUES (301)"
  [ -n "${CONTROL:-}" ] || { restore_backup recent_backup; run_command older push --recover; }
  run_command older sync
else
  publish_migration a "ALTER TABLE t ADD COLUMN note TEXT"
  [ -n "${CONTROL:-}" ] || run_command . clone "$cluster_url/a" newer --store store
  run_command older migrate
  push_sql older "INSERT INTO t (id) VALUES (301)"
fi

restore_backup backup
try_command older push --recover --upgrade
assert_one_of "$(query_remote "SELECT count(*) FROM t")" 301
