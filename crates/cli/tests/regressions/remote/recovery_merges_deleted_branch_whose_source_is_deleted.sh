#!/usr/bin/env bash
# Promise (operations.md#backups): `push --recover` fails if the backup has another, deleted branch under the name of the lost one.
# Cause (inferred; d7951ffd fails too): with the common source branch deleted, the new branch pushes its commits again. require_same_branch
# skips only commits inherited from main, so it takes one of them for a commit of this branch. CONTROL=1 keeps the source branch.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a b
run_command b switch -c base
push_sql b "INSERT INTO t VALUES (1)"
run_command a switch base
run_command a switch -c work
push_sql a "DELETE FROM t"
[ -n "${CONTROL:-}" ] || run_command a remote delete-branch base
run_command . backup "$cluster_url/a" backup
run_command a remote delete-branch work
run_command b switch -c work
push_sql b "INSERT INTO t VALUES (2)"

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command b push --recover
try_command b sync
assert_one_of "$(query_rows b "SELECT id FROM t")" "1;2"
