#!/usr/bin/env bash
# A sync settles a claim in doubt, also if the branch is at a newer schema version than its remote branch.
# CONTROL=1 keeps the remote up, which refuses the claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO t VALUES (1, NULL)" a
run_command a switch -c task
run_command a push
apply_migration a "ALTER TABLE t ADD COLUMN note TEXT"
[ -n "${CONTROL:-}" ] || stop_nodes TERM 1
ANABRANCH_RETRY_TIMEOUT=1s try_claim a "UPDATE t SET owner = 'a' WHERE owner IS NULL" >&2
[ -n "${CONTROL:-}" ] || start_cluster
for attempt in 1 2; do try_command a sync; done
assert_one_of "$(get_outcome a switch main)" ok
