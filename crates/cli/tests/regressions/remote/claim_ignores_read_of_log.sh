#!/usr/bin/env bash
# A claim that has read anabranch_log is stale after a commit to any table, and succeeds if its condition still holds after the pull.
# CONTROL=1 pulls before the claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, status TEXT); CREATE TABLE labels (name TEXT PRIMARY KEY)" "INSERT INTO issues VALUES (1, 'open')" a b
ANABRANCH_AUTHOR=bob push_sql b "INSERT INTO labels VALUES ('bug')"
[ -z "${CONTROL:-}" ] || run_command a pull
try_claim a "UPDATE issues SET status = 'abandoned' WHERE id = 1 AND NOT EXISTS (SELECT 1 FROM anabranch_log WHERE author = 'bob')"
first_status=$(query_remote "SELECT status FROM issues")
ANABRANCH_AUTHOR=bob push_sql b "INSERT INTO labels VALUES ('task')"
try_claim a "UPDATE issues SET status = 'closed' WHERE id = 1 AND NOT EXISTS (SELECT 1 FROM anabranch_log WHERE author = 'carol')"
assert_one_of "$first_status, $(query_remote "SELECT status FROM issues")" "open, closed"
