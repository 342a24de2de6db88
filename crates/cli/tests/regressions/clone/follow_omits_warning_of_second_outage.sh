#!/usr/bin/env bash
# `serve --follow` prints a warning each time that it stops following, also if the cause is the same as the last time.
# CONTROL=1 changes another row the second time, so that the two warnings differ.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL), (2, NULL)" a b
ANABRANCH_SQL_PASSWORD=secret "$binary" -C a serve --follow --listen "127.0.0.1:$((base_port + 8))" &>serve.log &
has_stopped() { [ "$(query_rows a "SELECT conflict_count FROM anabranch_status")" = 1 ]; }
has_warnings() { [ "$(grep -c warning serve.log)" = "$1" ]; }
# stop_following ID OWNER
stop_following() {
  commit_sql a "UPDATE issues SET owner = 'local $2' WHERE id = $1"
  push_sql b "UPDATE issues SET owner = 'remote $2' WHERE id = $1"
  wait_until 30 has_stopped || fail_setup "the server's pull has not stopped"
}
stop_following 1 ada
wait_until 30 has_warnings 1 || fail_setup "the first warning is absent"
run_command a sync --on-conflict theirs
push_sql b "INSERT INTO issues VALUES (3, NULL)"
has_resumed() { [ "$(query_rows a "SELECT count(*) FROM issues")" = 3 ]; }
wait_until 30 has_resumed || fail_setup "the server has not resumed"
stop_following $((1 + ${CONTROL:-0})) bob
wait_until 10 has_warnings 2
cat serve.log
assert_one_of "$(grep -c warning serve.log) warnings" "2 warnings"
