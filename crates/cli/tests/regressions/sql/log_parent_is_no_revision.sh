#!/usr/bin/env bash
# An ID in the `parents` of the log is a revision, also if it is that of a log entry.
# CONTROL=1 takes the ID of the previous commit from the log.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a
commit_sql a "UPDATE issues SET title = 'new'"
query="SELECT parents ->> 0 FROM anabranch_log LIMIT 1"
[ -z "${CONTROL:-}" ] || query="SELECT id FROM anabranch_log LIMIT 1 OFFSET 1"
assert_one_of "$(query_rows a "SELECT before ->> 'title' FROM anabranch_diff('issues', ($query), 'HEAD')")" old
