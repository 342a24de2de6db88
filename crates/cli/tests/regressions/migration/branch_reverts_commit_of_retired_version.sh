#!/usr/bin/env bash
# The work of a branch reaches main, also if its user undoes a commit of a version that main has retired.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
push_sql a "INSERT INTO t VALUES (2)"
commit_id=$(get_head_id a)
publish_migration a "ALTER TABLE t ADD COLUMN note TEXT"
run_command a sync
run_command a switch -c work
push_sql a "INSERT INTO t VALUES (3, NULL)"
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1 --branch main
try_command a revert "$commit_id" || commit_sql a "DELETE FROM t WHERE id = 2"
run_command a sync
run_command a switch main
run_command a sync
try_command a merge work
try_command a sync
assert_one_of "$(query_remote "SELECT id FROM t")" "1;3"
