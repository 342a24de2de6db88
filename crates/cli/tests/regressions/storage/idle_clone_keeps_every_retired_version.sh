#!/usr/bin/env bash
# A clone that stays at an old version keeps that version in its shared store, and not each later one that the remote has retired.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 30000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
run_command . clone "$cluster_url/a" b --store store
[ -n "${CONTROL:-}" ] || run_command . clone "$cluster_url/a" idle --store store --ephemeral
measure_store_kib() { run_command b gc; du -sk store | cut -f 1; }
initial_kib=$(measure_store_kib)
for version in 1 2 3 4 5 6 7 8; do
  publish_migration a "UPDATE t SET body = body || '$version'"
  run_command b sync --migrate
  sync_clones a b
  run_command a remote retire-version "$version"
done
sync_clones b
assert_ratio "KiB of the store after 8 rollouts and retirements / before them" "$(measure_store_kib)" "$initial_kib" 3
