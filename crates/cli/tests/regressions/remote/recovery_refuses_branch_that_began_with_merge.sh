#!/usr/bin/env bash
# `push --recover` recovers a branch whose name was never reused. That also holds if the backup has only a merge of `main` on that branch.
# CONTROL=1 commits on the branch before the backup.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
run_command a switch -c task
push_sql b "INSERT INTO t VALUES (2)"
run_command a merge origin/main
[ -z "${CONTROL:-}" ] || commit_sql a "INSERT INTO t VALUES (4)"
run_command a push
run_command . backup "$cluster_url/a" backup
commit_sql a "INSERT INTO t VALUES (3)"
run_command a push
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
assert_one_of "$(get_outcome a push --recover)" ok
