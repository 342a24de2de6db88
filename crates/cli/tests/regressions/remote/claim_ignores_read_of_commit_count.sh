#!/usr/bin/env bash
# A claim that has read anabranch_status.root_hash or commit_count is stale after a commit that writes a row.
# Promise (claims): a claim takes effect only if everything that it read is current, apart from local tables.
# CONTROL=1 pulls before the claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, status TEXT)" "INSERT INTO issues VALUES (1, 'open'), (2, 'open')" a b
root_hash=$(query_rows a "SELECT root_hash FROM anabranch_status")
push_sql b "UPDATE issues SET status = 'closed' WHERE id = 2"
[ -z "${CONTROL:-}" ] || run_command a pull
try_claim a "UPDATE issues SET status = 'approved' WHERE id = 1 AND (SELECT root_hash FROM anabranch_status) = '$root_hash'"
assert_one_of "$(query_remote "SELECT status FROM issues WHERE id = 1")" open
