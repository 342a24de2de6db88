#!/usr/bin/env bash
# One branch deletes an issue, and another edits its comment. Each resolves that with `ours`.
# If the deleting branch wins again in their merge, the issue stays deleted. It returns without its comment.
# CONTROL=1 edits the issue instead of the comment.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, body TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues ON DELETE CASCADE, body TEXT)" \
  "INSERT INTO issues VALUES (1, 'old'); INSERT INTO comments VALUES (1, 1, 'old')"
table=comments; [ -z "${CONTROL:-}" ] || table=issues
run_command a branch topic
commit_sql a "DELETE FROM issues"
run_command a branch unmerged
run_command a switch topic
commit_sql a "UPDATE $table SET body = 'new'"
run_command a switch main
run_command a merge topic --on-conflict ours
run_command a switch topic
run_command a merge unmerged --on-conflict ours
run_command a switch main
outcome=$(get_outcome a merge topic --on-conflict ours)
assert_one_of "$outcome: $(query_rows a "SELECT (SELECT count(*) FROM issues), (SELECT count(*) FROM comments)")" "ok: 0,0" "conflict: 0,0"
