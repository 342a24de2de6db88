#!/usr/bin/env bash
# A pushed branch gets a late commit that main accepted under 0.1.0, also through an irreproducible migration, or `merge origin/main` stays refused.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, score REAL, label TEXT)" "INSERT INTO t VALUES (1, 1e18, NULL)" a late
# 0.1.0 spells this REAL as 1e18, and the current release as 1.0e+18. The control's migration is reproducible.
value=score
[ -z "${CONTROL:-}" ] || value="'x'"
publish_migration a "UPDATE t SET label = $value"
run_command a sync
run_command a switch -c task
commit_sql a "INSERT INTO t VALUES (3, 3, 'task')"
run_command a push
commit_sql late "INSERT INTO t VALUES (2, 2, NULL)"
run_command late migrate
run_command late sync
run_command . backup "$cluster_url/a" backup
stop_nodes KILL 1
rm -r remote

binary=$current_binary
initialize_cluster 1
start_cluster
run_command . restore backup "$cluster_url/a"
is_marked() { [ "$("$binary" remote status --url "$cluster_url" | grep -c irreproducible)" = 2 ]; }
[ -n "${CONTROL:-}" ] || wait_until 20 is_marked || fail_setup "migration 2 is not listed as irreproducible on both branches after 20 s"
# The error of the first merge says to repeat the command.
try_command a merge origin/main || try_command a merge origin/main || exit 0
assert_one_of "$(query_rows a "SELECT id FROM t")" "1;2;3"
