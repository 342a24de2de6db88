#!/usr/bin/env bash
# A pool that requires a branch at startup never writes to another one. RESET ALL and DISCARD ALL, which a pool runs when it takes
# a connection back, restore that requirement as they restore commit_mode.
# CONTROL=1 gives the next user a new connection.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)"
run_command a branch experiment
start_serve a
export PGOPTIONS="-c branch=main"
next_user=(-c "INSERT INTO issues VALUES (2)")
if [ -z "${CONTROL:-}" ]; then
  psql -X -c "SELECT anabranch_switch('experiment')" -c "RESET ALL" -c "DISCARD ALL" "${next_user[@]}" >&2
else
  psql -X -c "SELECT anabranch_switch('experiment')" >&2
  psql -X "${next_user[@]}" >&2
fi
assert_one_of "$(query_rows a "SELECT branch, (SELECT count(*) FROM issues) FROM anabranch_status")" experiment,1 main,2
