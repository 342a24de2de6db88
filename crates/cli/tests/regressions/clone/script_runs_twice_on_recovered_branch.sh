#!/usr/bin/env bash
# A script whose reply was lost does not run again after `push --recover` has created its branch again with the script's commit.
# CONTROL=1 takes the backup after the branch exists.
script_directory=$(realpath "$(dirname "$0")")
. "$(dirname "$0")/../common.sh"
require_programs python3 jq
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
python3 "$script_directory/../support/lost_reply_proxy.py" $((base_port + 7)) $((base_port + 1)) drops_replies &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s"
run_command . backup "$cluster_url/a" backup
run_command a switch -c task
run_command a push
[ -z "${CONTROL:-}" ] || run_command . backup "$cluster_url/a" backup
run_command . clone "anabranch://127.0.0.1:$((base_port + 7))/a" b --branch task
touch drops_replies
outcome=$(get_outcome b sql "UPDATE t SET n = n + 1" --commit increment --on-remote --retry-timeout 0s)
rm drops_replies
run_command a pull
[ "$outcome: $(query_rows a "SELECT n FROM t")" = "unavailable: 1" ] || fail_setup "the script has not run with a lost reply: $outcome"

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command a push --recover
try_command b sync
run_command a sync
assert_one_of "$(query_rows a "SELECT n FROM t")" 1
