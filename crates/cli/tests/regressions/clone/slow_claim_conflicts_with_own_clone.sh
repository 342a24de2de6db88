#!/usr/bin/env bash
# A transaction that runs while a claim of its clone waits 2 s for the remote follows that claim, or is refused.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL), (2, NULL)" a
first_free="WHERE id = (SELECT id FROM issues WHERE owner IS NULL ORDER BY id LIMIT 1)"
[ -n "${CONTROL:-}" ] || kill -STOP "${node_process_ids[1]}"
try_claim a "UPDATE issues SET owner = 'ada' $first_free" >claim_outcome &
claim_process_id=$!
sleep 0.5
get_outcome a sql "UPDATE issues SET owner = 'bob' $first_free" --commit edit >write_outcome &
sleep 1.5
kill -CONT "${node_process_ids[1]}"
wait $claim_process_id $!
write_outcome=$(sed '/^ok$/!s/.*/refused/' write_outcome)
assert_one_of "$(<claim_outcome) $write_outcome $(get_outcome a sync): $(query_rows a "SELECT * FROM issues")" \
  "ok ok ok: 1,ada;2,bob" "ok refused ok: 1,ada;2,"
