# Sourced by .ci/run, which sets $log_directory and $is_concurrent. Runs named steps and reports their results.

step_names=()
trap 'for group_id in $(jobs -pr; jobs -ps); do kill -- "-$group_id"; done 2>/dev/null' EXIT
trap 'exit 2' INT TERM HUP
# Each step gets a process group, so that the trap above ends its descendants too.
set -m

# get_status NAME: waits until the step has ended, and prints "passed", "FAILED" or "BLOCKED".
get_status() {
  until [ -s "$log_directory/$1.result" ]; do sleep 0.2; done
  cut -d ' ' -f 1 "$log_directory/$1.result"
}

# run_step NAME DEPENDENCIES COMMAND...
run_step() {
  local name=$1 log_file=$log_directory/$1.log status=passed dependency start_time
  for dependency in $2; do
    [ "$(get_status "$dependency")" = passed ] || { status=BLOCKED; echo "needs the step $dependency" >>"$log_file"; }
  done
  start_time=$SECONDS
  [ $status = BLOCKED ] || "${@:3}" </dev/null &>"$log_file" || status=FAILED
  printf '==> %s: %s in %d s\n%s\n' "$name" $status $((SECONDS - start_time)) "$(tail -n 3 "$log_file")"
  echo "$status $start_time $((SECONDS - start_time))" >"$log_directory/$name.result"
}

# start_step NAME DEPENDENCIES COMMAND...: runs COMMAND once the earlier steps that DEPENDENCIES lists have passed.
start_step() {
  step_names+=("$1")
  run_step "$@" &
  $is_concurrent || wait
}

# list_failed_cases LOG_FILE: prints the tests, scripts and seeds that the log reports as failed.
list_failed_cases() {
  sed -nE -e 's/^ *(FAIL|TIMEOUT|ABORT|SIG[A-Z]+|LEAK-FAIL) \[[^]]*\] (\([^)]*\) )?/\1 /p' -e 's/^test (.*) \.\.\. FAILED$/FAIL \1/p' \
    -e '/^(UNEXPECTED (PASS|FAILURE)|CHANGED FAILURE|MISSING PREREQUISITE|TIMEOUT|SETUP ERROR|FAILED|VIOLATION) /p' \
    -e '/^Seeds .* failed|was NOT caught/p' "$1" | cut -c 1-200 | sort -u
}

# report_steps SUMMARY_PATTERN: prints the output of each failed step, the times of all steps, and the last line of each
# that matches SUMMARY_PATTERN, and last the names of the failed tests and scripts. Returns 1 unless every step has passed.
report_steps() {
  local name status start_time duration failed_names=()
  for name in "${step_names[@]}"; do
    [ "$(get_status "$name")" != passed ] || continue
    failed_names+=("$name")
    printf '\n==> The end of %s\n%s\n' "$log_directory/$name.log" "$(tail -n 300 "$log_directory/$name.log")"
  done
  printf '\n%-30s %-7s %7s %10s\n' Step Status Start Duration
  for name in "${step_names[@]}"; do
    read -r status start_time duration <"$log_directory/$name.result"
    printf '%-30s %-7s %5d s %8d s\n' "$name" "$status" "$start_time" "$duration"
  done
  echo
  for name in "${step_names[@]}"; do grep -hE "$1" "$log_directory/$name.log" | tail -n 1; done
  echo "$((${#step_names[@]} - ${#failed_names[@]})) of ${#step_names[@]} steps passed in $SECONDS s"
  for name in "${failed_names[@]}"; do
    echo "The step $name did not pass"
    list_failed_cases "$log_directory/$name.log" | sed 's/^/  /'
  done
  [ ${#failed_names[@]} = 0 ]
}
