#!/usr/bin/env bash
# A fetch daemon writes at most 3 times the bytes for a late commit that it writes for the same edits at the current version.
# CONTROL=1 has no late commit.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, body BLOB); CREATE INDEX t_by_n ON t (n)" \
  "$(render_series 100000) INSERT INTO t SELECT i, i * 7919 % 100000, randomblob(100) FROM series" a late
[ -n "${CONTROL:-}" ] || commit_sql late "UPDATE t SET n = -n WHERE id % 200 = 100"
publish_migration a "ALTER TABLE t ADD COLUMN m INTEGER; UPDATE t SET m = id"
run_command late migrate
[ -z "${CONTROL:-}" ] || commit_sql late "UPDATE t SET n = -n WHERE id % 200 = 100"
run_command . clone "$cluster_url/a" host --store store
"$binary" -C host fetch --follow &>daemon.log &
daemon_process_id=$!
is_following() { [ "$("$binary" -C host daemon status --json | jq .is_running)" = true ]; }
wait_until 30 is_following || fail_setup "the daemon has not started: $(<daemon.log)"

get_store_size() { du -sb store/segments | cut -f 1; }
# count_growth COMMAND...: prints the bytes that the store gains for the commit which COMMAND pushes.
count_growth() {
  local old_size=$(get_store_size)
  "$@"
  run_command host fetch
  echo $(($(get_store_size) - old_size))
}
current_size=$(count_growth push_sql a "UPDATE t SET n = -n WHERE id % 200 = 0")
late_size=$(count_growth sync_clones late)
kill -KILL $daemon_process_id
assert_ratio "bytes for a late commit / for a current one" "$late_size" "$current_size" 3
