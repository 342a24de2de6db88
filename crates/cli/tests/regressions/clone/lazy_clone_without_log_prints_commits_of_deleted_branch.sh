#!/usr/bin/env bash
# A lazy clone that has joined a remote branch cannot merge it after its deletion, because no node has the entries that its commits descend from.
# The hint of `merge` names commands that print the rows of those commits.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1; set_node_limit root_retention_seconds 1; start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "$(render_series 5000) INSERT INTO t SELECT i, printf('%050d', i) FROM series" a
# With an unrestricted token, the chunks stay readable until the node's next garbage collection.
admin_token=$ANABRANCH_TOKEN ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
export ANABRANCH_DAEMON=off
run_command a switch -c feature
for index in 1 2 3 4; do push_sql a "UPDATE t SET v = 'theirs' WHERE id % 25 = 10 + $index"; done
run_command . clone "$cluster_url/a" b --lazy
run_command b switch feature
commit_sql b "UPDATE t SET v = 'mine' WHERE id = 77"
commit_sql b "UPDATE t SET v = 'mine' WHERE id IN (78, 79)"
run_command a switch main
ANABRANCH_TOKEN=$admin_token run_command a remote delete-branch feature
sleep 6
rm -rf b/.anabranch/cache
run_command b switch main
outcome="$(get_outcome b merge feature) $("$binary" -C b merge feature 2>&1 | grep -cF '`anabranch show feature`')"
assert_one_of "$outcome: $("$binary" -C b show feature | grep -c mine) $("$binary" -C b show feature~1 | grep -c mine)" "root_expired 1: 2 1"
