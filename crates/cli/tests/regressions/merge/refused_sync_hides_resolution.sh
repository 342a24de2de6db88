#!/usr/bin/env bash
# A conflict that `sync --on-conflict ours` resolves is reported by some command, even if the remote switches version meanwhile.
script_directory=$(realpath "$(dirname "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3
create_database "CREATE TABLE t (id TEXT PRIMARY KEY, title TEXT UNIQUE)" "INSERT INTO t VALUES ('1', 'old')" a b
python3 "$script_directory/../support/request_gate.py" $((base_port + 7)) $((base_port + 1)) &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s"
run_command b remote set-url origin "anabranch://127.0.0.1:$((base_port + 7))/a"
run_command b sync
# The leader leaves the conflict of a constraint to the clone.
push_sql a "INSERT INTO t VALUES ('2', 'ours')"
commit_sql b "UPDATE t SET title = 'ours'"
apply_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
# The first request returns the conflict. The proxy delays the second one, which pushes the resolution.
echo 1 >request_budget
"$binary" -C b sync --on-conflict ours &>reports.log &
sync_process_id=$!
wait_until 10 test -e request_delayed || fail_setup "the sync sent no second request"
[ -n "${CONTROL:-}" ] || run_command a push --upgrade
rm request_budget
wait $sync_process_id
{ "$binary" -C b migrate; "$binary" -C b sync --on-conflict ours; } &>>reports.log
cat reports.log
assert_one_of "row=$(query_remote "SELECT id || title FROM t") is_reported=$(grep -qiw 'resolved' reports.log && echo true || echo false)" \
  "row=1ours is_reported=true"
