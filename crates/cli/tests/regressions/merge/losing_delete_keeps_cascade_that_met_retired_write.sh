#!/usr/bin/env bash
# A row that a cascade deleted returns with its parent, also if the cascade had met an update at a retired version.
# CONTROL=1 leaves out the unforced retirement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, comment_count INTEGER NOT NULL MERGE SUM);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues ON DELETE CASCADE, body TEXT)" \
  "INSERT INTO issues VALUES ('1', 1); INSERT INTO comments VALUES ('c1', '1', 'text')" a b
publish_migration a "CREATE TABLE unrelated (id INTEGER)"
sync_clones a
commit_sql b "UPDATE comments SET body = 'edited'"
run_command b migrate
sync_clones b
[ -n "${CONTROL:-}" ] || run_command b remote retire-version 1
commit_sql a "DELETE FROM issues"
# The delete cannot win against the retired edit, so it is discarded and repeated.
if [ -z "${CONTROL:-}" ]; then
  require_stop a "existence comments c1" sync --on-conflict ours
  require_discards a "comments c1;issues 1" sync --on-conflict theirs
  commit_sql a "DELETE FROM issues"
fi
run_command a sync --on-conflict ours
commit_sql b "INSERT INTO comments VALUES ('c2', '1', 'text'); UPDATE issues SET comment_count = comment_count + 1"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_rows b "SELECT comment_count, (SELECT count(*) FROM comments) FROM issues")" "ok: 2,2"
