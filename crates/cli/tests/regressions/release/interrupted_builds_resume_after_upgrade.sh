#!/usr/bin/env bash
# An earlier release's TLS nodes are killed while they build a rekey, and so is a clone on a shared store. This release finishes both,
# with the root hash that the earlier one has computed in a clean run.
. "$(dirname "$0")/../releases.sh"
require_idle_machine
export ANABRANCH_DAEMON=off

# has_spilled DIRECTORY...: whether the last background command has caused a spill file, or has already ended.
has_spilled() { [ -n "$(find "$@" -name '*.spill' 2>/dev/null)" ] || ! kill -0 $! 2>/dev/null; }

check_release() {
  local root_hash
  reserve_ports
  run_command . cluster init --data remote --tls --addresses "$(seq -s , -f 127.0.0.1:%g $((base_port + 1)) $((base_port + 3)))"
  initialize_cluster 3
  set_node_limit upgrade_thread_count 1
  start_cluster
  create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, kind INTEGER, created_at TIMESTAMP)" \
    "$(render_series 300000) INSERT INTO events SELECT i, i % 7, datetime(1700000000 + i * 7919 % 300007, 'unixepoch') FROM series" a
  run_command . clone "$cluster_url/a" b --store store
  apply_migration a "ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP"
  root_hash=$(get_root_hash a)
  "$binary" -C b migrate --from a.migrations --threads 1 >&2 &
  wait_until 60 has_spilled b store || fail_setup "the clone has written no spill file"
  kill -KILL $!
  wait $!
  "$binary" -C a push --upgrade >&2 &
  wait_until 60 has_spilled remote || fail_setup "no node has written a spill file"
  stop_nodes KILL 1 2 3
  kill -KILL $!

  binary=$current_binary
  start_cluster
  assert_one_of "$(get_outcome a push --upgrade): $(query_remote "SELECT root_hash FROM anabranch_status")" "ok: $root_hash"
  assert_one_of "$(deliver_commits b): $(get_root_hash b)" "ok: $root_hash"
  assert_one_of "$(query_rows b "SELECT count(DISTINCT id), sum(kind) FROM events")" 300000,899998
}
for_each_release check_release
