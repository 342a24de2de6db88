#!/usr/bin/env bash
# A Query message that fails with VC003 ("a retry is safe") and is repeated has the effect of one run.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, status TEXT)" "INSERT INTO issues VALUES (1, 'open')" a
push_sql a "UPDATE issues SET status = 'closed'"
ANABRANCH_RETRY_TIMEOUT=1s start_serve a
run_revert() { psql -X -v VERBOSITY=verbose -c "SELECT anabranch_revert('HEAD'); SELECT anabranch_sync()" 2>&1; }
if [ "${CONTROL:-0}" != 1 ]; then
  stop_nodes TERM 1
  output=$(run_revert) && fail_setup "the sync succeeded without a remote"
  echo "$output"
  grep -q VC003 <<<"$output" || { echo "the error does not permit a retry"; exit 0; }
  start_cluster
fi
run_revert || fail_setup "the revert failed while the remote was serving"
assert_one_of "$(query_remote "SELECT status FROM issues")" open
