#!/usr/bin/env bash
# A claim that has read anabranch_log is stale after any commit, also after a claim that matched a row and changed none.
# CONTROL=1 pulls before the claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, status TEXT)" "INSERT INTO issues VALUES (1, 'open'), (2, 'open')" a b
ANABRANCH_AUTHOR=bob try_claim b "UPDATE issues SET status = 'open' WHERE id = 2"
[ -z "${CONTROL:-}" ] || run_command a pull
try_claim a "UPDATE issues SET status = 'abandoned' WHERE id = 1 AND NOT EXISTS (SELECT 1 FROM anabranch_log WHERE author = 'bob')"
assert_one_of "$(query_remote "SELECT status FROM issues WHERE id = 1")" open
