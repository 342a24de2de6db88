#!/usr/bin/env bash
# Promise (docs/sql.md): the ID of a parent in the log names that state as a revision.
# CONTROL=1 takes the newest commit.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a
commit_sql a "INSERT INTO issues VALUES (2)"
commit="SELECT * FROM anabranch_log LIMIT 1 OFFSET $((1 - ${CONTROL:-0}))"
assert_one_of "$(query_rows a "SELECT count(*) FROM ($commit) c, anabranch_diff('issues', c.parents ->> 0, c.id)")" 1
