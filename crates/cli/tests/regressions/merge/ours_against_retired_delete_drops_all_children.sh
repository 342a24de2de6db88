#!/usr/bin/env bash
# Promise (merging.md#resolving): "A row that a cascade deleted returns once all of its parents have", and a resolution that restores a row
# also restores "the children that the winning side has". The limits of a retirement name only parents as not restored.
# Cause: after an unforced retirement, Choice::write_winning_rows writes only the conflicting row again. The cascade of the losing delete
# stays, so the issue returns without the comments that the winner has, but with their count. The sync succeeds and names no comment.
# CONTROL=1 leaves out the retirement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, comment_count INTEGER NOT NULL MERGE SUM);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES ('1', 2); INSERT INTO comments VALUES ('c1', '1'), ('c2', '1')" a b
publish_migration a "CREATE TABLE unrelated (id INTEGER)"
sync_clones a
commit_sql b "DELETE FROM issues"
run_command b migrate
sync_clones b
[ -n "${CONTROL:-}" ] || run_command b remote retire-version 1
commit_sql a "INSERT INTO comments VALUES ('c3', '1'); UPDATE issues SET comment_count = comment_count + 1"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_rows a "SELECT comment_count, (SELECT count(*) FROM comments) FROM issues")" \
  "ok: 3,3" "conflict: 3,3"
