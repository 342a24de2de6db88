#!/usr/bin/env bash
# After `push` has settled a claim, the clone has its synced rows together with its local ones. The control uses `sync`.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT); CREATE LOCAL TABLE my_issues (id INTEGER PRIMARY KEY)" \
  "INSERT INTO issues VALUES (1, NULL)" a
kill -STOP "${node_process_ids[1]}"
outcome=$(ANABRANCH_RETRY_TIMEOUT=1s try_claim a "UPDATE issues SET owner = 'ada' WHERE owner IS NULL; INSERT INTO my_issues VALUES (1)")
kill -CONT "${node_process_ids[1]}"
[ "$outcome" = unavailable ] || fail_setup "the claim's outcome is $outcome"
if [ -n "${CONTROL:-}" ]; then run_command a sync; else run_command a push; fi
assert_one_of "$(query_rows a "SELECT id, owner FROM my_issues JOIN issues USING (id)")" "1,ada" ""
