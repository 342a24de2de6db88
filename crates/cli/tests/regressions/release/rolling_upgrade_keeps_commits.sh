#!/usr/bin/env bash
# Three nodes are upgraded one at a time while a clone of each release commits and syncs. Different releases refuse each other,
# so a sync can fail with `unsupported_format` or `unavailable`. No acknowledged commit is lost, and every commit applies once.
. "$(dirname "$0")/../releases.sh"
require_idle_machine
export ANABRANCH_DAEMON=off

# write_until_stopped CLONE: appends the outcome of each sync and the ID of its commit's row to CLONE.syncs.
write_until_stopped() {
  local index=0
  until [ -e stop ]; do
    commit_sql "$1" "INSERT INTO t VALUES ('$1-$((++index))', 0); UPDATE t SET n = n + 1 WHERE id = 'count'"
    echo "$(get_outcome "$1" sync --retry-timeout 1s 2>/dev/null) $1-$index" >>"$1.syncs"
    sleep 0.05
  done
}

has_syncs() { (($(grep -c "^$2" "$1.syncs") >= $3)); }

# wait_for_syncs CLONE [OUTCOME]: waits for five more syncs, with any outcome by default.
wait_for_syncs() {
  local outcome=ended
  wait_until 30 has_syncs "$1" "${2:-}" $(($(grep -c "^${2:-}" "$1.syncs") + 5)) || outcome=$(tail -n 1 "$1.syncs")
  assert_one_of "$1: $outcome" "$1: ended"
}

check_release() {
  local number writer_ids
  initialize_cluster 3
  start_cluster
  create_database "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER MERGE SUM)" "INSERT INTO t VALUES ('count', 0)" a old new
  touch old.syncs new.syncs
  write_until_stopped old & writer_ids=($!)
  binary=$current_binary write_until_stopped new & writer_ids+=($!)
  wait_for_syncs old ok
  for number in 1 2 3; do
    stop_nodes TERM $number
    binary=$current_binary start_nodes $number
    sleep 1
    wait_for_syncs old
  done
  wait_for_syncs new ok
  touch stop
  wait "${writer_ids[@]}"

  binary=$current_binary
  assert_one_of "other: $(grep -hvE '^(ok|unsupported_format|unavailable) ' ./*.syncs)" "other: "
  query_remote "SELECT 'ok ' || id FROM t" | tr ';' '\n' >delivered
  assert_one_of "lost: $(grep -h '^ok ' ./*.syncs | grep -vxFf delivered)" "lost: "
  sync_clones old new
  local commit_count=$(cat ./*.syncs | wc -l)
  assert_one_of "$(query_remote "SELECT count(*) - 1, sum(n) FROM t")" "$commit_count,$commit_count"
}
for_each_release check_release
