#!/usr/bin/env bash
# A lazy clone merges a deleted remote branch whose root has expired, after many syncs that have also pulled another clone's commits.
# The merge has two conflicts, which it reports and lets the user resolve.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1; set_node_limit root_retention_seconds 1; start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "$(render_series 5000) INSERT INTO t SELECT i, printf('%050d', i) FROM series" a
# With an unrestricted token, the chunks stay readable until the node's next garbage collection.
admin_token=$ANABRANCH_TOKEN ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
export ANABRANCH_DAEMON=off
run_command . clone "$cluster_url/a" b --lazy
run_command b switch -c feature
push_sql b "UPDATE t SET v = 'mine' WHERE id % 50 = 0"
run_command a switch feature
for index in 1 2 3 4 5 6 7 8; do
  push_sql a "UPDATE t SET v = 'theirs' WHERE id % 50 = 10 + $index"
  push_sql b "UPDATE t SET v = 'mine' WHERE id % 50 = $index"
done
run_command a switch main
ANABRANCH_TOKEN=$admin_token run_command a remote delete-branch feature
push_sql a "UPDATE t SET v = 'other' WHERE id IN (49, 50, 2500)"
sleep 6
run_command b gc
rm -rf b/.anabranch/cache
run_command b switch main
run_command b sync
outcome="$(get_outcome b merge feature) $(query_rows b "SELECT count(*) FROM anabranch_conflicts")"
outcome+=" $(get_outcome b resolve --theirs) $(get_outcome b sync)"
assert_one_of "$outcome: $(query_remote "SELECT v, count(*) FROM t WHERE v > 'a' GROUP BY v ORDER BY v")" "conflict 2 ok ok: mine,900;other,1;theirs,800"
