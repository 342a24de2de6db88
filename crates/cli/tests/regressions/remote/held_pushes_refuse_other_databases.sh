#!/usr/bin/env bash
# The switch to a migration that does not propagate incrementally holds the pushes of its own branch. Other databases go on syncing.
. "$(dirname "$0")/../common.sh"
require_idle_machine exclusive
export ANABRANCH_DAEMON=off
clone_count=$([ -n "${CONTROL:-}" ] && echo 480 || echo 530)
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, rank INTEGER); CREATE TABLE events (clone INTEGER)" "$(render_series 4000) INSERT INTO t SELECT i, 0 FROM series" a b
create_database "CREATE TABLE samples (value INTEGER)" "" other
seq "$clone_count" | xargs -P 4 -I {} sh -c "'$binary' clone $cluster_url/a c{} --store store && '$binary' -C c{} sql 'INSERT INTO events VALUES ({})' --commit edit" >/dev/null ||
  fail_setup "cannot create $clone_count clones"
# The expression stands in for a large table. One run takes about 20 s.
apply_migration a "UPDATE t SET rank = n.x FROM (SELECT id, row_number() OVER (ORDER BY id) + length(replace(hex(zeroblob(400000 + id % 2)), '0', 'ab')) AS x FROM t) n WHERE n.id = t.id"
run_command a push --upgrade --stage
push_sql b "INSERT INTO t VALUES (0, 0)"
commit_sql other "INSERT INTO samples VALUES (1)"
"$binary" -C a push --upgrade --wait 0s >&2 &
upgrade_process_id=$!
sleep 1
for ((number = 1; number <= clone_count; number++)); do "$binary" -C "c$number" push &>/dev/null & done
are_all_held() { [ "$(read_metric pending_pushes)" -ge $((clone_count < 512 ? clone_count : 512)) ]; }
wait_until 15 are_all_held || fail_setup "the switch holds only $(read_metric pending_pushes) of $clone_count pushes"
outcome=$(get_outcome other sync --retry-timeout 5s)
[ "$outcome" != ok ] || kill -0 $upgrade_process_id || fail_setup "the switch has ended before the sync"
assert_one_of "$outcome" ok
