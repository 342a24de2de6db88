#!/usr/bin/env bash
# A write is reverted, restored and reverted again, the last time together with a commit of version 1. That version is then retired
# by force. The commit that had restored the write does not reach the remote without its revert.
# CONTROL=1 leaves the commit of version 1 out of the revert.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'one'), (2, 'two')" a b
push_sql b "UPDATE issues SET title = 'older' WHERE id = 2"
older_ids=("$(get_head_id b)")
[ -z "${CONTROL:-}" ] || older_ids=()
publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
run_command b sync --migrate
push_sql b "UPDATE issues SET title = 'mistake' WHERE id = 1"
run_command b revert HEAD
sync_clones b
run_command b revert HEAD
run_command b revert "${older_ids[@]}" HEAD
run_command a remote retire-version 1 --force
try_command b sync
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT title FROM issues WHERE id = 1")" "ok: one"
