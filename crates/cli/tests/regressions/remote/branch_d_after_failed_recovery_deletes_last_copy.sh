#!/usr/bin/env bash
# `branch -d` refuses to delete the last copy of lost commits, also after `push --recover` has stopped at a conflict.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, value TEXT)" "INSERT INTO t VALUES (1, 'old')" a
run_command a switch -c task
run_command a push
run_command . backup "$cluster_url/a" backup
push_sql a "UPDATE t SET value = 'lost'; INSERT INTO t VALUES (2, 'lost')"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command . clone "$cluster_url/a" b --branch task
push_sql b "UPDATE t SET value = 'new'"

[ -n "${CONTROL:-}" ] || try_command a push --recover
run_command a switch main
try_command a branch
try_command a branch -d task
outcome=absent
! try_command a switch task || outcome=$(query_rows a "SELECT value FROM t WHERE id = 2")
assert_one_of "$outcome" lost
