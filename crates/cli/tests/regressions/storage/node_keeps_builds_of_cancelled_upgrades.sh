#!/usr/bin/env bash
# A node frees the version that it has built for an upgrade which is then cancelled, so its store stays within three times its live size.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 100000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
sleep 12
measure_store_kib() { du -sk remote/node1/data/store | cut -f 1; }
initial_kib=$(measure_store_kib)
for index in 1 2 3 4 5 6; do
  apply_migration a "UPDATE t SET body = body || '$index'"
  [ -n "${CONTROL:-}" ] || { run_command a push --upgrade --stage; run_command a remote cancel-upgrade; }
  run_command a migrate abort
  rm a.migrations/0002_step.sql
done
# A node frees a retired version after about 160 s. The pushes cause checkpoints.
row_id=0
is_released() { push_sql a "INSERT INTO t VALUES (-$((++row_id)), '')"; [ "$(measure_store_kib)" -le $((initial_kib * 3)) ] || { sleep 5; false; }; }
wait_until 240 is_released
assert_ratio "KiB of the node's store after 6 cancelled upgrades / before them" "$(measure_store_kib)" "$initial_kib" 3
