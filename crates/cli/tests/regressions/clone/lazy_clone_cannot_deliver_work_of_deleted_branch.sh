#!/usr/bin/env bash
# A lazy clone merges its own commits into main after their remote branch was deleted and its root has expired.
# Promise: an expired root never keeps a lazy clone from delivering its work.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1; set_node_limit root_retention_seconds 1; start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "$(render_series 5000) INSERT INTO t SELECT i, printf('%050d', i) FROM series" a
admin_token=$ANABRANCH_TOKEN
# With an unrestricted token, the chunks stay readable until the node's next garbage collection.
ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
export ANABRANCH_DAEMON=off
run_command . clone "$cluster_url/a" b $([ -n "${CONTROL:-}" ] || echo --lazy)
run_command b switch -c feature
push_sql b "UPDATE t SET v = 'mine' WHERE id % 25 = 0"
commit_sql b "UPDATE t SET v = 'mine' WHERE id = 77"
ANABRANCH_TOKEN=$admin_token run_command a remote delete-branch feature
push_sql a "UPDATE t SET v = 'other' WHERE id = 1"
sleep 6
rm -rf b/.anabranch/cache
try_command b sync
run_command b switch main
outcome="$(get_outcome b merge feature) $(get_outcome b sync)"
assert_one_of "$outcome: $(query_remote "SELECT count(*) FROM t WHERE v = 'mine'")" "ok ok: 201"
