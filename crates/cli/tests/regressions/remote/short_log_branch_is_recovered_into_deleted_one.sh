#!/usr/bin/env bash
# A branch is not recovered into a deleted branch that has its name in the backup, also by a clone whose log lacks its start.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (0)" a b
# The control's discarded branch has no writes to the row.
run_command a switch -c work
push_sql a "$([ -n "${CONTROL:-}" ] && echo "INSERT INTO t VALUES (-1)" || echo "DELETE FROM t")"
run_command . backup "$cluster_url/a" backup
run_command a remote delete-branch work
run_command b switch -c work
start_serve b
write_commits 1 260 1 "INSERT INTO t VALUES ({index})"
run_command . clone "$cluster_url/a" c
run_command c switch work

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command c push --recover
try_command c sync
assert_one_of "$(query_rows c "SELECT count(*) FROM t WHERE id = 0")" 1
