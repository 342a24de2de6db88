#!/usr/bin/env bash
# A claim in doubt is not discarded as stale because its clone has since committed to a table that the claim did not read.
# CONTROL=1 leaves out that commit.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE jobs (id INTEGER PRIMARY KEY, owner TEXT); CREATE TABLE notes (id INTEGER PRIMARY KEY)" "INSERT INTO jobs VALUES (1, NULL)" a
stop_nodes TERM 1
outcome=$(get_outcome a sql "UPDATE jobs SET owner = 'ada' WHERE owner IS NULL" --commit claim --push --retry-timeout 1ms)
[ "$(query_rows a "SELECT owner FROM jobs")" = "" ] && [ "$outcome" = unavailable ] || fail_setup "the claim is not in doubt: $outcome"
[ -n "${CONTROL:-}" ] || commit_sql a "INSERT INTO notes VALUES (1)"
start_cluster
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT owner FROM jobs")" "ok: ada"
