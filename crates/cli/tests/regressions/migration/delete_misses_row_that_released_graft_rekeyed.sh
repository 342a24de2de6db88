#!/usr/bin/env bash
# Release 0.2.0 has skipped an undeliverable key change, and its graft does not mark that. A delete on a branch, which names the row
# by its new key, conflicts instead of leaving the row under its former key.
released_binary=$(realpath -m "$(dirname "${ANABRANCH_RELEASED_BINARY:-absent}")/../96a49a3/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 96a49a3 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'spam')" a b
commit_sql b "UPDATE issues SET id = 2"
publish_migration a "CREATE TABLE labels (name TEXT)"
run_command b migrate
run_command b switch -c task
commit_sql b "DELETE FROM issues"
run_command b switch main
run_command a remote retire-version 1 --force
[ "$(get_outcome b sync)" = schema_version ] || fail_setup "the first sync did not report the undeliverable commit"
sync_clones b
stop_nodes TERM 1

binary=$current_binary
start_cluster
outcome=$(get_outcome b merge task)
[ "$outcome" != schema_version ] || outcome=$(get_outcome b merge task)
[ "$outcome" != ok ] || outcome=$(get_outcome b sync)
assert_one_of "$outcome" conflict
run_command b sync --on-conflict theirs
push_sql b "DELETE FROM issues"
assert_one_of "$(query_remote "SELECT count(*) FROM issues")" 0
