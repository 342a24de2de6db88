#!/usr/bin/env bash
# `serve --follow` resumes once a client has taken back the uncommitted change that conflicted with a pulled commit.
# CONTROL=1 takes the change back with `reset --hard`, which also removes that record.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)" a b
run_command a sql "UPDATE issues SET owner = 'ada'"
push_sql b "UPDATE issues SET owner = 'bob'"
ANABRANCH_SQL_PASSWORD=secret "$binary" -C a serve --follow --listen "127.0.0.1:$((base_port + 8))" &>serve.log &
wait_until 30 grep -q conflict serve.log || fail_setup "the follower reported no conflict"
if [ -z "${CONTROL:-}" ]; then run_command a sql "UPDATE issues SET owner = NULL"; else run_command a reset --hard; fi
has_pulled() { [ "$(query_rows a "SELECT owner FROM issues")" = bob ]; }
wait_until 10 has_pulled
assert_query_result "SELECT owner, (SELECT dirty FROM anabranch_status) FROM issues" bob,false
