#!/usr/bin/env bash
# `verify --repair` restores a damaged shared store, also while the fetch daemon or another clone applies new entries.
. "$(dirname "$0")/../common.sh"
require_programs strace
create_marker_database publisher
export ANABRANCH_DAEMON=off
for clone in a b; do run_command . clone "$cluster_url/publisher" $clone --store store; done
run_command a sql "UPDATE events SET payload = 'uncommitted' WHERE id = 1"
push_sql publisher "UPDATE events SET payload = 'new' WHERE id = 20000"
corrupt_marker store || fail_setup "the store lacks the marker"
# start_stopped NAME SYSTEM_CALL CLONE ARGUMENT...: runs a command until the first such call has returned.
start_stopped() {
  strace --follow-forks --quiet=all --output="$1.trace" --trace="$2" --inject="$2:signal=STOP:when=1" "$binary" --json -C "${@:3}" >"$1.json" &
  wait_until 30 grep -qs 'stopped by SIGSTOP' "$1.trace" || fail_setup "the $1 did not stop"
}
finish_command() { while kill -CONT "$(awk '{ print $1; exit }' "$1.trace")" 2>/dev/null; do sleep 0.02; done; }
# The fetch stands for the daemon's next batch. It has written its chunks and not yet its reference. CONTROL=1 lets it end first.
start_stopped fetch fdatasync b fetch
[ -z "${CONTROL:-}" ] || finish_command fetch
# The repair has removed the mirrors and is about to download.
start_stopped repair connect a verify --repair
finish_command fetch
finish_command repair
wait_until 30 test -s repair.json
cat repair.json
assert_one_of "$(jq -r '.error.code // "ok"' repair.json): $(query_rows a "SELECT count(payload), max(payload) FROM events")" "ok: 20000,uncommitted"
