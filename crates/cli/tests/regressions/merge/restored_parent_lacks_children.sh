#!/usr/bin/env bash
# When opposite resolutions meet, the winning side's row returns. Its child stays discarded, as the earlier choice has listed.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT UNIQUE);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues (id))" "" a
run_command a branch topic
push_sql a "INSERT INTO issues VALUES ('1', 'same'); INSERT INTO comments VALUES ('c', '1')"
run_command a branch winner
run_command a switch topic
commit_sql a "INSERT INTO issues VALUES ('2', 'same')"
run_command a switch winner
run_command a merge topic --on-conflict ours
run_command a switch main
require_discards a "comments c;issues 1" merge topic --on-conflict theirs
require_discards a "issues 2" merge winner --on-conflict theirs
push_sql a "INSERT INTO comments VALUES ('c', '1')"
assert_one_of "$(query_remote "SELECT issues.id, comments.id FROM issues LEFT JOIN comments ON issue_id = issues.id")" "1,c"
