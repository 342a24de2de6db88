#!/usr/bin/env bash
# When opposite resolutions meet, the winning side's row returns with the acknowledged children that it has there.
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
[ -n "${CONTROL:-}" ] || run_command a merge topic --on-conflict theirs
# If that side is refused, SQL must be able to give its rows.
if [ "$(get_outcome a merge winner --on-conflict theirs)" = conflict ] && [ -z "${CONTROL:-}" ]; then
  try_command a merge winner
  try_command a resolve --sql "DELETE FROM issues WHERE id = '2'; INSERT OR REPLACE INTO issues VALUES ('1', 'same');
    INSERT OR REPLACE INTO comments VALUES ('c', '1')"
fi
run_command a sync
assert_one_of "$(query_remote "SELECT issues.id, comments.id FROM issues LEFT JOIN comments ON issue_id = issues.id")" "1,c"
