#!/usr/bin/env bash
# After `remote cancel-upgrade`, a store releases the version that its daemon has built, also if the daemon was restarted meanwhile.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, payload TEXT)" "$(render_series 20000) INSERT INTO events SELECT i, hex(randomblob(50)) FROM series" a
run_command . clone "$cluster_url/a" b --store store
measure_store_kib() { du -sk store | cut -f 1; }
initial_kib=$(measure_store_kib)
run_command b daemon start
apply_migration a "ALTER TABLE events REKEY id"
run_command a push --upgrade --stage
has_result() { compgen -G 'store/references/migration-*' >/dev/null; }
wait_until 30 has_result || fail_setup "the daemon has not built version 2 after 30 s"
[ -n "${CONTROL:-}" ] || { run_command b daemon stop; run_command b daemon start; }
run_command a remote cancel-upgrade
is_released() { run_command b sync; run_command b gc; [ "$(measure_store_kib)" -lt $((initial_kib * 3 / 2)) ]; }
wait_until 10 is_released
run_command b daemon stop
assert_ratio "KiB of the store after the cancellation / before the build" "$(measure_store_kib)" "$initial_kib" 1.5
