#!/usr/bin/env bash
# Promise (merging.md#limits): `ours` is refused if a backfill has counted a retired delete.
# It succeeds with a count of 0 if that migration also converts the row's key, and a second clone deleted the row after it.
# Cause: find_delete_version stops at the key conversion, and returns the version of the newer delete. CONTROL=1 leaves the retirement out.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues, body TEXT)" \
  "INSERT INTO issues VALUES (1); INSERT INTO comments VALUES (1, 1, 'old')" a b c
commit_sql c "DELETE FROM comments"
publish_migration a "ALTER TABLE issues ADD COLUMN total INTEGER NOT NULL DEFAULT 0 MERGE SUM;
  UPDATE issues SET total = (SELECT count(*) FROM comments WHERE issue = issues.id); UPDATE comments SET id = id + 100"
run_command b migrate
commit_sql b "DELETE FROM comments"
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
run_command b migrate
run_command c migrate
sync_clones a c b c
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 2
commit_sql a "UPDATE comments SET body = 'edited'"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_rows a "SELECT total, (SELECT body FROM comments) FROM issues")" "ok: 1,edited" "conflict: 1,edited"
