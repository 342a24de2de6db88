#!/usr/bin/env bash
# A client with commit_mode = remote is killed before the answer. The sync of its user's next connection has the result, although a command
# and another user have synced first, which receive nothing. CONTROL=1 kills the server too.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)" a
ANABRANCH_RETRY_TIMEOUT=60s start_serve a
serve_id=$!
kill -STOP "${node_process_ids[1]}"
PGOPTIONS="-c commit_mode=remote" psql -X -c "UPDATE issues SET owner = 'ada' WHERE owner IS NULL RETURNING id" &
client_id=$!
is_request_recorded() { [ "$("$binary" -C a status --json | jq .request_in_doubt)" = true ]; }
wait_until 30 is_request_recorded || fail_setup "the request was not recorded"
{ kill -KILL $client_id ${CONTROL:+$serve_id}; wait $client_id ${CONTROL:+$serve_id}; } 2>/dev/null
kill -CONT "${node_process_ids[1]}"
[ -z "${CONTROL:-}" ] || start_serve a
is_pulled() { [ "$(query_rows a "SELECT owner FROM issues")" = ada ]; }
[ -n "${CONTROL:-}" ] || wait_until 30 is_pulled || fail_setup "the script did not finish"
"$binary" -C a sync --json >reports || fail_setup "the command failed"
for user in bob "$PGUSER" "$PGUSER"; do
  psql -XAt -U "$user" -c "SELECT anabranch_sync()" >>reports || fail_setup "the sync of $user failed"
done
rows=$(jq -c '[.settled_scripts[]?.rows[]]' reports | paste -sd ' ')
assert_one_of "owner $(query_remote "SELECT owner FROM issues"), reported $rows" 'owner ada, reported [] [] [{"id":1}] []'
