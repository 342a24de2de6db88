#!/usr/bin/env bash
# A lazy clone merges a deleted remote branch whose root has expired, also if it has pulled another clone's bulk write there.
# Cause (suspected): a pull retains the branch's log entries, but not the trees of their bulk writes, which the merge reads.
# CONTROL=1 makes the other clone's write small.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1; set_node_limit root_retention_seconds 1; start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT, n INTEGER)" "$(render_series 15000) INSERT INTO t SELECT i, printf('%050d', i), 0 FROM series" a
# With an unrestricted token, the chunks stay readable until the node's next garbage collection.
admin_token=$ANABRANCH_TOKEN ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
export ANABRANCH_DAEMON=off
run_command . clone "$cluster_url/a" b --lazy
run_command b switch -c feature
push_sql b "UPDATE t SET v = 'mine' WHERE id = 1"
run_command a switch feature
push_sql a "UPDATE t SET n = 1 ${CONTROL:+WHERE id = 3}"
run_command a switch main
run_command b sync
commit_sql b "UPDATE t SET v = 'mine' WHERE id = 2"
ANABRANCH_TOKEN=$admin_token run_command a remote delete-branch feature
push_sql a "UPDATE t SET v = 'other' WHERE id = 4"
sleep 6
rm -rf b/.anabranch/cache
run_command b switch main
run_command b sync
outcome="$(get_outcome b merge feature) $(get_outcome b sync)"
assert_one_of "$outcome: $(query_remote "SELECT count(*) FROM t WHERE v = 'mine'")" "ok ok: 2"
