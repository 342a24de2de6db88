#!/usr/bin/env bash
# `ours` restores a row whose retired delete came after the backfill of a counter, which therefore includes the row.
# CONTROL=1 leaves the retirement out.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues, body TEXT)" \
  "INSERT INTO issues VALUES (1); INSERT INTO comments VALUES (1, 1, 'old')" a b
publish_migration a "ALTER TABLE issues ADD COLUMN total INTEGER NOT NULL DEFAULT 0 MERGE SUM;
  UPDATE issues SET total = (SELECT count(*) FROM comments WHERE issue = issues.id)"
run_command b migrate
commit_sql b "DELETE FROM comments"
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
run_command b migrate
sync_clones a b
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 2
commit_sql a "UPDATE comments SET body = 'edited'"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_remote "SELECT total, (SELECT body FROM comments) FROM issues")" "ok: 1,edited"
