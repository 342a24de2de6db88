#!/usr/bin/env bash
# A clone whose own commits are all at the newest version finishes `sync --on-conflict ours`, also if an unforced retirement of an
# older version is accepted while that sync runs. Only a forced retirement makes work undeliverable.
support_directory=$(realpath "$(dirname "$0")/../support")
source "$(dirname "$0")/../common.sh"
require_programs python3
require_idle_machine
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, uid INTEGER, title TEXT); CREATE TABLE padding (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1, 1, 'old')" a late b
commit_sql late "UPDATE t SET title = 'late'"
publish_migration a "ALTER TABLE t REKEY id FROM (uid)"
run_command a sync
run_command b sync --migrate
# The leader leaves the resolution of a push of more than 64 rows to the clone.
commit_sql b "UPDATE t SET title = 'ours'; $(render_series 100) INSERT INTO padding SELECT i FROM series"
run_command late sync --migrate
python3 "$support_directory/request_gate.py" $((base_port + 9)) $((base_port + 1)) &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s"
run_command b remote set-url origin "anabranch://127.0.0.1:$((base_port + 9))/a"
# The fifth request is the push of the resolution. The control delays the second, which precedes the resolution.
if [ -n "${CONTROL:-}" ]; then echo 1; else echo 4; fi >request_budget
get_outcome b sync --on-conflict ours >outcome &
sync_process_id=$!
wait_until 10 test -e request_delayed || fail_setup "the sync has sent too few requests"
try_command a remote retire-version 1
rm request_budget
wait $sync_process_id
assert_one_of "$(<outcome): $(query_remote "SELECT title FROM t") $(query_rows b "SELECT name FROM anabranch_branches")" "ok: ours main"
