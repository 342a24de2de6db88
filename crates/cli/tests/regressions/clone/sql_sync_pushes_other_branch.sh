#!/usr/bin/env bash
# `sql --commit --sync` exits with 0 only if the remote has its commit, also if another process was waiting to switch branches.
# CONTROL=1 leaves out the switch.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v INTEGER)" "INSERT INTO t VALUES (0, 0)" a
run_command a branch draft

# The switch must take the lock before the sync does, so several processes wait for it, in several attempts.
for attempt in {1..25}; do
  get_outcome a sql "$(render_series 2000000) INSERT INTO t SELECT $attempt, count(*) FROM series" --commit edit --sync >outcome &
  process_ids=($!)
  sleep 0.15
  for _ in {1..8}; do
    [ -n "${CONTROL:-}" ] || { "$binary" -C a switch draft >/dev/null & process_ids+=($!); }
  done
  wait "${process_ids[@]}"
  run_command a switch main
  # If a switch preceded the script, the commit is on `draft`.
  if [ "$(<outcome)" = ok ] && [ "$(query_rows a "SELECT count(*) FROM t WHERE id = $attempt")" = 1 ]; then
    assert_one_of "$(query_remote "SELECT count(*) FROM t WHERE id = $attempt")" 1
  fi
  [ -z "${CONTROL:-}" ] || break
done
