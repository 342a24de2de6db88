#!/usr/bin/env bash
# A write through `serve` can use current_user in every commit mode.
# Cause: it becomes a function of the connection (pgwire/src/catalog/functions.rs), which the leader lacks. CONTROL=1 uses the mode `claim`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues (id) VALUES (1)" a
start_serve a
commit_mode=remote; [ -z "${CONTROL:-}" ] || commit_mode=claim
PGOPTIONS="-c commit_mode=$commit_mode" psql -X -c "UPDATE issues SET owner = current_user WHERE owner IS NULL"
assert_one_of "$(query_remote "SELECT id, owner FROM issues")" "1,$PGUSER"
