#!/usr/bin/env bash
# A branch that was pushed but never pulled is not recovered into a deleted branch that has its name in the backup.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
# The control's discarded branch has another name.
discarded_branch=work; [ -z "${CONTROL:-}" ] || discarded_branch=experiment
run_command a switch -c $discarded_branch
push_sql a "DELETE FROM t"
run_command . backup "$cluster_url/a" backup
run_command a remote delete-branch $discarded_branch
run_command b switch -c work
commit_sql b "INSERT INTO t VALUES (2)"
run_command b push
commit_sql b "INSERT INTO t VALUES (3)"
run_command b push

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command b push --recover
try_command b sync
assert_one_of "$(query_rows b "SELECT id FROM t")" "1;2;3"
