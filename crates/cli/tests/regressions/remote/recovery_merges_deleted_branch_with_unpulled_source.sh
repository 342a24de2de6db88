#!/usr/bin/env bash
# Promise (operations.md#backups): `push --recover` fails if the backup has another branch under the name of the lost one.
# That also holds if the clone had pushed but not pulled their deleted source.
# CONTROL=1 pulls the source.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
run_command a switch -c release
commit_sql a "INSERT INTO t VALUES (2)"
run_command a push
[ -z "${CONTROL:-}" ] || run_command a pull
run_command a switch -c task
run_command b switch -c task origin/release
run_command a remote delete-branch release
push_sql b "DELETE FROM t WHERE id = 1"
run_command . backup "$cluster_url/a" backup
run_command a remote delete-branch task
push_sql a "INSERT INTO t VALUES (3)"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command a push --recover && try_command a sync
assert_one_of "$(query_rows a "SELECT id FROM t")" "1;2;3"
