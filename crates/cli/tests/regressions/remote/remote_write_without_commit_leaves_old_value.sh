#!/usr/bin/env bash
# After a successful write with --on-remote or commit_mode = remote, the clone reads the value that it has just written.
# CONTROL=1 lets the other clone write another value.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, status TEXT)" "INSERT INTO issues VALUES (1, 'open')" a b
push_sql b "UPDATE issues SET status = 'closed${CONTROL:-}'"
run_command a sql "UPDATE issues SET status = 'closed' WHERE id = 1" --commit close --on-remote --expect-rows 1
assert_query_result "SELECT status FROM issues" closed
