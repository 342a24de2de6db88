#!/usr/bin/env bash
# Promise (merging.md#late-commits): a backfilled counter counts late commits. It drifts only if two clones delete one row and both decrement.
# Cause: after an unforced retirement, Choice::write_winning_rows inserts the comment again instead of retracting its delete. The
# decrement that the backfill derived from that delete stays, although no commit wrote the counter.
# CONTROL=1 leaves out the retirement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY); CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues, body TEXT)" \
  "INSERT INTO issues VALUES ('1'); INSERT INTO comments VALUES ('c1', '1', 'text')" a b
publish_migration a "ALTER TABLE issues ADD COLUMN comment_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
  UPDATE issues SET comment_count = (SELECT count(*) FROM comments WHERE issue_id = issues.id)"
sync_clones a
commit_sql b "DELETE FROM comments"
run_command b migrate
sync_clones b
[ -n "${CONTROL:-}" ] || run_command b remote retire-version 1
commit_sql a "UPDATE comments SET body = 'edited'"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_rows a "SELECT comment_count, (SELECT count(*) FROM comments) FROM issues")" \
  "ok: 1,1" "conflict: 1,1"
