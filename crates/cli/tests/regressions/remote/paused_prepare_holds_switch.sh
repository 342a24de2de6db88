#!/usr/bin/env bash
# The switch does not wait for a store whose build has made no progress for 2 minutes, here because `migrate --prepare` is paused.
. "$(dirname "$0")/../common.sh"
require_idle_machine
is_building() { compgen -G "store/*/migration-*.progress" >/dev/null; }
has_read_input() { (($(awk '{ print $14 }' "/proc/$prepare_id/stat") > 30)); }
has_switched() { ! kill -0 $upgrade_id 2>/dev/null; }

create_database "CREATE TABLE jobs (id INTEGER PRIMARY KEY, size INTEGER)" "" a writer
apply_migration a "UPDATE jobs SET size = length(replace(hex(zeroblob(size)), '0', 'ab'))"
push_sql writer "$(render_series 20000) INSERT INTO jobs SELECT i, 30000 FROM series"
run_command . clone "$cluster_url/a" agent --store store
run_command agent pull
"$binary" -C a push --upgrade >&2 &
upgrade_id=$!
wait_until 30 is_building || fail_setup "the daemon does not build the version"
ANABRANCH_NO_FORWARDING=1 "$binary" -C agent migrate --prepare >&2 &
prepare_id=$!
wait_until 30 has_read_input || fail_setup "migrate --prepare has not taken over"
[ -n "${CONTROL:-}" ] || kill -STOP $prepare_id
wait_until 160 has_switched && state=switched || state=waiting
"$binary" -C writer remote status >&2
assert_one_of "$state after at most 160 s" "switched after at most 160 s"
