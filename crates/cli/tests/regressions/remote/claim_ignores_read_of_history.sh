#!/usr/bin/env bash
# A claim is acknowledged only if everything that it read is current, apart from local tables. That includes anabranch_log and anabranch_history.
# CONTROL=1 pulls before the claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, status TEXT)" "INSERT INTO issues VALUES (1, 'Old', 'open')" a b
ANABRANCH_AUTHOR=bob push_sql b "UPDATE issues SET title = 'New'"
[ -z "${CONTROL:-}" ] || run_command a pull
try_claim a "UPDATE issues SET status = 'abandoned' WHERE id = 1 AND NOT EXISTS (SELECT 1 FROM anabranch_history('issues', 1) WHERE author = 'bob')"
assert_one_of "$(query_remote "SELECT status FROM issues")" open
