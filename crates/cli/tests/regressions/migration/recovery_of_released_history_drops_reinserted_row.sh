#!/usr/bin/env bash
# push --recover delivers a late delete and a concurrent reinsert that an earlier release has acknowledged.
# The bug needs f550863 as ANABRANCH_RELEASED_BINARY. CONTROL=1 leaves out the late delete.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
run_command . backup "$cluster_url/a" backup
[ -n "${CONTROL:-}" ] || commit_sql b "DELETE FROM issues"
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
push_sql a "DELETE FROM issues"
publish_migration a "ALTER TABLE issues REKEY uid FROM (id)"
push_sql a "INSERT INTO issues (id, title) VALUES (1, 'new')"
run_command b migrate
sync_clones b a
stop_nodes TERM 1
binary=$current_binary
start_cluster
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
if ! try_command a push --recover --upgrade; then
  try_command a resolve --ours || run_command a resolve --theirs
  run_command a push --upgrade
fi
assert_one_of "$(query_remote "SELECT title FROM issues")" new
