#!/usr/bin/env bash
# `serve --follow` either pulls a new commit or prints a warning, also after a branch merge in its clone has stopped.
# CONTROL=1 aborts the merge.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
run_command b switch -c triage
commit_sql b "UPDATE issues SET title = 'triage'"
run_command b switch main
push_sql b "UPDATE issues SET title = 'main'"
ANABRANCH_SQL_PASSWORD=secret "$binary" -C b serve --listen "127.0.0.1:$((base_port + 8))" --follow --read-only &>serve.log &
wait_until 10 grep -q Listening serve.log || fail_setup "serve does not listen after 10 s"
[ "$(get_outcome b merge triage)" = conflict ] || fail_setup "the merge did not stop"
[ -z "${CONTROL:-}" ] || run_command b merge --abort
push_sql a "INSERT INTO issues VALUES (2, 'new')"
get_server_state() {
  if [ "$(query_rows b "SELECT count(*) FROM issues")" = 2 ]; then echo current
  elif grep -q warning serve.log; then echo "stale with a warning"
  else echo "stale without a warning"; fi
}
has_server_reacted() { [ "$(get_server_state)" != "stale without a warning" ]; }
wait_until 10 has_server_reacted
assert_one_of "$(get_server_state)" current "stale with a warning"
