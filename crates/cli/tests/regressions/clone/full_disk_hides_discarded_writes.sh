#!/usr/bin/env bash
# A sync has stored the resolution of a conflict, and its disk then accepts no more writes. That sync or the next one lists
# the acknowledged write of the other clone that the resolution discards.
script_directory=$(realpath "$(dirname "$0")")
source "$(dirname "$0")/../common.sh"
require_programs python3 prlimit

create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, code INTEGER UNIQUE)" "INSERT INTO t VALUES (1, 1), (2, 2)" a
python3 "$script_directory/../support/request_gate.py" $((base_port + 7)) $((base_port + 1)) &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s"
run_command . clone "anabranch://127.0.0.1:$((base_port + 7))/a" b
push_sql a "UPDATE t SET code = 5 WHERE id = 1"
commit_sql b "UPDATE t SET code = 5 WHERE id = 2"

# The gate delays the second push, which has the resolution. A file size limit of 0 then fails every write.
echo 1 >request_budget
trap '' XFSZ
exec 3> >(cat >first_sync.json; touch first_sync_ended)
"$binary" --json -C b sync --on-conflict ours >&3 2>&3 &
sync_process_id=$!
exec 3>&-
wait_until 10 test -e request_delayed -o -e first_sync_ended || fail_setup "the sync neither pushes again nor ends"
[ -n "${CONTROL:-}" ] || prlimit --pid $sync_process_id --fsize=0
rm request_budget
wait_until 30 test -e first_sync_ended || fail_setup "the sync does not end"
"$binary" --json -C b sync --on-conflict ours >second_sync.json
cat first_sync.json second_sync.json

[ "$(query_remote "SELECT * FROM t")" = "1,1;2,5" ] || fail_setup "the write of clone a was not discarded"
assert_one_of "listed: $(grep -qE 'discarded_writes|it discarded' first_sync.json second_sync.json && echo yes || echo no)" "listed: yes"
