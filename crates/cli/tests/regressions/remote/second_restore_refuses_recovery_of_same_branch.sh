#!/usr/bin/env bash
# operations.md: `push --recover` delivers the lost commits of a branch that shares commits of its own with the backup.
# Cause (8990d7a1): require_same_branch takes the index of an earlier restore for the start of the branch.
# The hint offers to delete the remote's branch, which has another clone's commit. CONTROL=1 leaves out the first restore.
. "$(dirname "$0")/../common.sh"
restore_backup() {
  run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
  run_command . restore "$1" "$cluster_url/a"
}
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
run_command a switch -c work
push_sql a "INSERT INTO t VALUES (2)"
run_command b switch work
run_command . backup "$cluster_url/a" first
[ -n "${CONTROL:-}" ] || restore_backup first
push_sql a "INSERT INTO t VALUES (3)"
run_command . backup "$cluster_url/a" second
commit_sql b "INSERT INTO t VALUES (4)"
run_command b push
restore_backup second
outcome=$(get_outcome b push --recover)
sync_clones a
assert_one_of "$outcome: $(query_rows a "SELECT id FROM t")" "ok: 1;2;3;4"
