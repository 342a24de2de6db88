#!/usr/bin/env bash
# Clones of one store that migrate at the same time bring the prepared result up to date once, so they need about as much memory
# together as one after another.
. "$(dirname "$0")/../common.sh"
require_programs /usr/bin/time
export ANABRANCH_DAEMON=off
insert_events() { echo "$(render_series "$2") INSERT INTO events SELECT '$1' || i, hex(randomblob(20)), '2026-01-01' FROM series"; }
# sum_peak_kib MODE STORE: migrates the eight clones of STORE, with MODE `concurrent` or `serial`.
sum_peak_kib() {
  local clone process_ids=()
  for clone in "$2"{1..8}; do
    /usr/bin/time -o "$clone.peak" -f %M "$binary" -C "$clone" migrate >&2 &
    if [ "$1" = serial ]; then wait $!; else process_ids+=($!); fi
  done
  [ "$1" = serial ] || wait "${process_ids[@]}"
  for clone in "$2"{1..8}; do [ "$(query_rows "$clone" "SELECT count(*) FROM events")" = 424000 ] || fail_setup "$clone lacks rows"; done
  awk '{ sum += $1 } END { print sum }' "$2"?.peak
}

create_database "CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT, created_at TIMESTAMP)" "$(insert_events old 400000)" a writer
for store in tested baseline; do
  for index in {1..8}; do run_command . clone "$cluster_url/a" $store$index --store $store.store; done
done
apply_migration a "ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP"
run_command a push --upgrade --stage
for store in tested baseline; do run_command ${store}1 migrate --prepare; done
for index in {1..8}; do push_sql writer "$(insert_events new$index- 3000)"; done
for store in tested baseline; do run_command ${store}1 pull; run_command ${store}1 gc; done
run_command a push --upgrade

mode=concurrent; [ -z "${CONTROL:-}" ] || mode=serial
assert_ratio "peak KiB of eight $mode commands / that of eight serial ones" "$(sum_peak_kib $mode tested)" "$(sum_peak_kib serial baseline)" 1.5
