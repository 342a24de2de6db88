#!/usr/bin/env bash
# After a restore, a clone that is ahead of the backup is refused with `history_mismatch`, and an older clone can still push the rest.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
for index in {1..300}; do run_command a sql "INSERT INTO t VALUES ($index)" --commit edit --sync; done

# The node accepts this push after the client's timeout, so the commit stays in doubt in clone a.
python3 "$support_directory/delay_proxy.py" $((base_port + 9)) $((base_port + 1)) 1.5 &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen"
commit_sql a "INSERT INTO t VALUES (301)"
run_command a sql "INSERT INTO t VALUES (302)" --commit delayed_commit
printf delayed_commit >delay_pattern
run_command a remote set-url origin "anabranch://127.0.0.1:$((base_port + 9))/a"
"$binary" -C a push &
push_process_id=$!
wait_until 10 test ! -e delay_pattern || fail_setup "the proxy has not received the push"
kill -STOP $push_process_id
has_all_rows() { [ "$(query_remote "SELECT count(*) FROM t")" = 302 ]; }
wait_until 20 has_all_rows || fail_setup "the remote has not accepted the delayed push"
kill -KILL $push_process_id
run_command a remote set-url origin "$cluster_url/a"

run_command . clone "$cluster_url/a" newer
run_command newer remote delete-database --id "$("$binary" -C newer remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command newer push --recover

# Any command that settles the push is the trigger: `reset`, `branch`, `switch -c` or `migrate abort`. CONTROL=1 omits it.
[ -n "${CONTROL:-}" ] || { commit_sql a "INSERT INTO t VALUES (-1)"; try_command a reset --hard HEAD~1; }
try_command a sync
try_command a push --recover
try_command a sync
query="SELECT count(*) FROM t WHERE id > 0"
assert_one_of "clone: $(query_rows a "$query"), remote: $(query_remote "$query")" "clone: 302, remote: 302"
