#!/usr/bin/env bash
# A write to a local table that a running claim also writes waits for that claim, instead of failing with a usage error.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY)" \
  "INSERT INTO issues VALUES (1, NULL)" a
[ -n "${CONTROL:-}" ] || kill -STOP "${node_process_ids[1]}"
get_outcome a sql "UPDATE issues SET owner = 'ada'; INSERT INTO notes VALUES (1)" --commit claim --push >claim_outcome &
claim_process_id=$!
sleep 0.5
get_outcome a sql "INSERT INTO notes VALUES (2)" >write_outcome &
sleep 1.5
kill -CONT "${node_process_ids[1]}"
wait $claim_process_id $!
assert_one_of "$(<claim_outcome) $(<write_outcome): $(query_rows a "SELECT id FROM notes")" "ok ok: 1;2"
