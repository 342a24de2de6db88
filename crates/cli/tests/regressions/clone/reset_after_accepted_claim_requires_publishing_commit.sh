#!/usr/bin/env bash
# Promise (docs/merging.md): `reset` removes unpushed commits.
# Cause: regression of 6ae638e. settle_commits refuses even after a pull has brought the rows of the claim, and the sync of its hint pushes the commit.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT); CREATE LOCAL TABLE work_queue (id INTEGER)" "INSERT INTO issues VALUES (1, NULL)" a
local_write="INSERT INTO work_queue VALUES (1)"; [ -z "${CONTROL:-}" ] || local_write=
kill -STOP "${node_process_ids[1]}"
ANABRANCH_RETRY_TIMEOUT=1s try_claim a "UPDATE issues SET owner = 'ada' WHERE owner IS NULL; $local_write"
kill -CONT "${node_process_ids[1]}"
# The copy delivers the claim, as the attempt without an answer may have.
cp -a a copy
run_command copy sync
commit_sql a "INSERT INTO issues VALUES (2, 'mistake')"
run_command a pull
try_command a reset --hard origin/main
assert_one_of "$(get_outcome a reset --hard origin/main): $(query_rows a "SELECT * FROM issues")" "ok: 1,ada"
