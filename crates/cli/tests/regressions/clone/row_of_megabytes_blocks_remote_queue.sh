#!/usr/bin/env bash
# A script on the remote assigns one short cell of a row with 3 MB, so the agents can take that issue and the later ones.
# CONTROL=1 uses a row with 1 kB.
. "$(dirname "$0")/../common.sh"
byte_count=3000000; [ -z "${CONTROL:-}" ] || byte_count=1000
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, description TEXT); CREATE INDEX issues_by_owner ON issues (owner, id)" \
  "INSERT INTO issues VALUES (1, NULL, printf('%.*c', $byte_count, 'x')), (2, NULL, 'short')" a
take_issue="UPDATE issues SET owner = 'a' WHERE id = (SELECT id FROM issues WHERE owner IS NULL ORDER BY id LIMIT 1) RETURNING id"
try_command a sql "$take_issue" --commit take --on-remote --expect-rows 1
try_command a sql "$take_issue" --commit take --on-remote --expect-rows 1
assert_one_of "$(query_remote "SELECT id, owner FROM issues")" "1,a;2,a"
