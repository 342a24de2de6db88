#!/usr/bin/env bash
# A claim in doubt that is lost is reported as lost, also if `reset` settles it. Otherwise the next sync succeeds, as after a claim that won.
# CONTROL=1 leaves out the reset.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)" a b
push_sql b "UPDATE issues SET owner = 'bob'"
stop_nodes KILL 1
[ "$(ANABRANCH_RETRY_TIMEOUT=0s try_claim a "UPDATE issues SET owner = 'ada' WHERE owner IS NULL")" = unavailable ] || fail_setup "the claim is not in doubt"
start_cluster
commit_sql a "INSERT INTO issues VALUES (2, NULL)"
{ [ -n "${CONTROL:-}" ] || "$binary" -C a reset HEAD~1; "$binary" -C a sync; } 2>&1 | tee reports
assert_one_of "reports of the claim: $(grep -c 'claim' reports)" "reports of the claim: 1"
