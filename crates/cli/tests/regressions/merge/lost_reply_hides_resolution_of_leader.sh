#!/usr/bin/env bash
# The leader resolves the conflict of a sync whose reply is lost. Some command lists the discarded write, whichever runs next.
script_directory=$(realpath "$(dirname "$0")")
. "$(dirname "$0")/../common.sh"
require_programs python3
initialize_cluster 1
start_cluster
python3 "$script_directory/../support/lost_reply_proxy.py" $((base_port + 7)) $((base_port + 1)) drops_replies &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s"

# count_listed_writes NAME COMMAND...: runs each COMMAND and a sync after the lost reply, and prints how many writes they list.
count_listed_writes() {
  local command
  create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO t VALUES (1, 'old')" "$1"
  run_command . clone "anabranch://127.0.0.1:$((base_port + 7))/$1" "$1-b"
  push_sql "$1" "UPDATE t SET title = 'theirs'"
  commit_sql "$1-b" "UPDATE t SET title = 'ours'"
  touch drops_replies
  [ "$(get_outcome "$1-b" sync --on-conflict ours --retry-timeout 0s)" = unavailable ] || fail_setup "the reply was not lost"
  rm drops_replies
  [ "$(query_remote "SELECT title FROM t" "$cluster_url/$1")" = ours ] || fail_setup "the leader has not resolved the conflict"
  [[ $2 != *migrate* ]] || publish_migration "$1" "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
  for command in "${@:2}" sync; do "$binary" --json -C "$1-b" $command; done | jq -s '[.. | .discarded_writes?[]?] | length'
}

assert_one_of "$(count_listed_writes status status)" 1
assert_one_of "$(count_listed_writes migrate migrate)" 1
assert_one_of "$(count_listed_writes upgrade "sync --migrate")" 1
assert_one_of "$(count_listed_writes branch "branch topic")" 1
assert_one_of "$(count_listed_writes switch "switch -c topic" "switch main")" 1
assert_one_of "$(count_listed_writes reset "reset HEAD~1")" 1
assert_one_of "$(count_listed_writes discard "reset --hard HEAD~1")" 1
assert_one_of "$(count_listed_writes merge "merge origin/main")" 1
assert_one_of "$(count_listed_writes pull pull)" 1
assert_one_of "$(count_listed_writes policy "merge origin/main" "sync --on-conflict theirs")" 1
