#!/usr/bin/env bash
# A script, a claim and a sync that resolves are killed at each of their writes and disk syncs, in each output format. The command
# or the next sync prints the outcome if the write was applied, and neither does otherwise. CONTROL=1 kills none.
. "$(dirname "$0")/../common.sh"
require_programs strace
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, title TEXT)" "INSERT INTO t VALUES (1, 0, '')" a b
increment="UPDATE t SET n = n + 1 RETURNING 'ticket-' || n AS ticket"
formats=(--json --format=table --format=csv --format=json)
case_count=0 kill_count=0

# check_case ACTION FORMAT SYSTEM_CALL CALL_INDEX: fails if the command has ended before that call.
check_case() {
  local arguments expected was_applied is_printed before=$(query_rows a "SELECT n FROM t") exit_status=0
  case_count=$((case_count + 1))
  if [ "$1" = --sync ]; then
    run_command b pull
    push_sql b "UPDATE t SET title = 'theirs $case_count'"
    expected=$(get_head_id b) expected=${expected:0:12}
    arguments=("UPDATE t SET n = n + 1, title = 'ours $case_count'" --sync --on-conflict ours)
  else
    expected="ticket-$((before + 1))" arguments=("$increment" "$1")
  fi
  local injection=(--inject="$3:error=EINTR:signal=KILL:when=$4")
  [ -z "${CONTROL:-}" ] || injection=()
  { strace --quiet=all --output=/dev/null --trace="$3" "${injection[@]}" \
    "$binary" -C a sql "${arguments[@]}" --commit case "$2" &>output || exit_status=$?; } 2>/dev/null
  "$binary" -C a sync --on-conflict ours $([ "$2" != --json ] || echo --json) &>>output || fail_setup "the sync failed: $(<output)"
  was_applied=$(($(query_rows a "SELECT n FROM t") - before)) is_printed=0
  ! grep -q "$expected" output || is_printed=1
  [ $was_applied = $is_printed ] || { cat output; assert_one_of "$*: applied $was_applied, printed $is_printed" "$*: applied $was_applied, printed $was_applied"; }
  [ $exit_status != 0 ] && kill_count=$((kill_count + 1))
}

for action in --on-remote --push --sync; do
  for system_call in pwrite64 fdatasync write; do
    # The format affects only the output, so the other calls take the formats in turn.
    for format in "${formats[@]}"; do
      for ((index = 1; ; index++)); do
        [ $system_call = write ] || format=${formats[case_count % 4]}
        check_case $action "$format" $system_call $index 2>>commands.log || break
      done
      [ $system_call = write ] || break
    done
  done
done
echo "$kill_count of $case_count commands were killed"
[ -n "${CONTROL:-}" ] || [ $kill_count -ge 24 ] || fail_setup "only $kill_count commands were killed"
assert_one_of "$("$binary" -C a sync --json | jq -c '.outcome_ids // []')" "[]"
