#!/usr/bin/env bash
# When the branches of several agents follow a published migration, the node's memory stays within the limit of one migration run.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
read_peak_mib() { awk '$1 == "VmHWM:" { print int($2 / 1024) }' "/proc/${node_process_ids[1]}/status"; }
read_written_mib() { awk '$1 == "wchar:" { print int($2 / 1048576) }' "/proc/${node_process_ids[1]}/io"; }

initialize_cluster 1
set_node_limit cache_mib 32
set_node_limit checkpoint_mib 32
set_node_limit upgrade_memory_mib 128
start_cluster
create_database "CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT, created_at TIMESTAMP)" \
  "$(render_series 500000) INSERT INTO events SELECT 'e' || i, hex(randomblob(80)), '2026-01-01' FROM series" a
for index in {1..16}; do
  run_command . clone "$cluster_url/a" agent$index --store store
  run_command agent$index switch --create task$index
  commit_sql agent$index "UPDATE events SET kind = 'edited' WHERE id = 'e$index'"
  run_command agent$index push
done
publish_migration a "ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP"
for index in {1..16}; do
  run_command agent$index migrate --from-branch origin/main
  run_command agent$index merge origin/main
done
echo "after the upgrade of main: $(read_peak_mib) MiB of memory, $(read_written_mib) MiB written"
for index in {1..16}; do
  run_command agent$index push --upgrade --wait 0s &
  if [ -n "${CONTROL:-}" ]; then wait $!; else process_ids+=($!); fi
done
[ -n "${CONTROL:-}" ] || wait "${process_ids[@]}"
echo "after those of the branches: $(read_written_mib) MiB written"
assert_ratio "the node's peak MiB / the documented 32 + 2 * 32 + 300 + 128" "$(read_peak_mib)" 524 1
