#!/usr/bin/env bash
# If the process that migrates a store is paused, one of the waiting clones takes over and the others reuse its result.
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs /usr/bin/time
export ANABRANCH_DAEMON=off
has_started() { compgen -G "store/*/migration-*" >/dev/null; }

create_database "CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT, created_at TIMESTAMP)" \
  "$(render_series 600000) INSERT INTO events SELECT 'e' || i, hex(randomblob(20)), '2026-01-01' FROM series" a
for clone in first waiter{1..6}; do run_command . clone "$cluster_url/a" $clone --store store; done
run_command . clone "$cluster_url/a" baseline
publish_migration a "ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP"
run_kib=$(measure_peak_kib baseline migrate)

"$binary" -C first migrate >&2 &
first_id=$!
wait_until 60 has_started || fail_setup "the first migrator has not started"
[ -n "${CONTROL:-}" ] || kill -STOP $first_id || fail_setup "the first migrator has ended"
for clone in waiter{1..6}; do
  /usr/bin/time -o $clone.peak -f %M "$binary" -C $clone migrate >&2 &
  waiter_ids+=($!)
done
wait "${waiter_ids[@]}"
echo "peak KiB of one migration: $run_kib; of the waiters: $(cat waiter?.peak | paste -sd ' ')"
assert_one_of "$(awk -v limit=$((run_kib / 2)) '$1 > limit' waiter?.peak | wc -l) waiters ran the migration" \
  "0 waiters ran the migration" "1 waiters ran the migration"
