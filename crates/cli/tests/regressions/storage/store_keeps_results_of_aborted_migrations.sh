#!/usr/bin/env bash
# After `migrate abort` without later work, `gc` frees the rows that the migration has written.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 30000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
measure_store_kib() { run_command a sync; run_command a gc; du -sk a/.anabranch | cut -f 1; }
initial_kib=$(measure_store_kib)
for index in 1 2 3 4 5 6; do
  if [ -n "${CONTROL:-}" ]; then
    write_migration a "UPDATE t SET body = body || '$index'"
    run_command a migrate check --from a.migrations --run
  else
    apply_migration a "UPDATE t SET body = body || '$index'"
    run_command a migrate abort
  fi
  rm a.migrations/0002_step.sql
done
assert_ratio "KiB of the clone after 6 aborted migrations and gc / before them" "$(measure_store_kib)" "$initial_kib" 1.5
