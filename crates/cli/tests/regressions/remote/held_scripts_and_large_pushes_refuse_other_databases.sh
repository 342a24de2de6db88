#!/usr/bin/env bash
# The scripts and the large pushes that a switch holds get only a share of the pending slots, so other databases go on syncing.
. "$(dirname "$0")/../common.sh"
require_idle_machine
export ANABRANCH_DAEMON=off
initialize_cluster 1
set_node_limit max_pending_push_count 8
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, rank INTEGER); CREATE TABLE events (id INTEGER PRIMARY KEY)" \
  "$(render_series 4000) INSERT INTO t SELECT i, 0 FROM series" a b script{1..8} large{1..8}
create_database "CREATE TABLE samples (value INTEGER)" "" other
for number in {1..8}; do commit_sql large$number "$(render_series 100) INSERT INTO events SELECT $number * 1000 + i FROM series"; done
# The expression stands in for a large table. One run takes about 15 s.
apply_migration a "UPDATE t SET rank = n.x FROM (SELECT id, row_number() OVER (ORDER BY id) + length(replace(hex(zeroblob(300000 + id % 2)), '0', 'ab')) AS x FROM t) n WHERE n.id = t.id"
run_command a push --upgrade --stage
push_sql b "INSERT INTO t VALUES (0, 0)"
commit_sql other "INSERT INTO samples VALUES (1)"
"$binary" -C a push --upgrade --wait 0s >&2 &
upgrade_process_id=$! refusal_count=$(read_metric unavailable_total)
sleep 1
for number in {1..8}; do
  "$binary" -C script$number sql "INSERT INTO events VALUES ($number)" --commit edit --on-remote &>/dev/null &
  "$binary" -C large$number push &>/dev/null &
done
# Each of the two kinds alone would take all slots. A refusal shows that the requests have reached one of the bounds.
has_refused() { [ "$(read_metric unavailable_total)" -ge $((refusal_count + 14)) ] || [ "$(read_metric pending_pushes)" -ge 8 ]; }
wait_until 10 has_refused || fail_setup "the switch holds only $(read_metric pending_pushes) requests"
outcome=$(get_outcome other sync --retry-timeout 2s)
[ "$outcome" != ok ] || kill -0 $upgrade_process_id || fail_setup "the switch has ended before the sync"
assert_one_of "$outcome" ok
