#!/usr/bin/env bash
# A child that has lost to a late delete is listed as discarded, and does not return when that delete loses. It can be inserted again.
# VARIANT=rekey rekeys the issues instead of moving the wisps, of which there are none.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, kind TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES ('1', 'title', 'task'); INSERT INTO comments VALUES ('c0', '1')" a b
migration="CREATE TABLE wisps (id TEXT PRIMARY KEY, title TEXT, kind TEXT);
  INSERT INTO wisps SELECT * FROM issues WHERE kind = 'wisp'; DELETE FROM issues WHERE kind = 'wisp'"
[ "${VARIANT:-}" != rekey ] || migration="ALTER TABLE issues REKEY id FROM (title)"
commit_sql b "DELETE FROM issues"
publish_migration a "$migration"
push_sql a "INSERT INTO comments SELECT 'c1', id FROM issues"
run_command b migrate
require_discards b "comments c1" sync --on-conflict ours
commit_sql a "INSERT INTO comments SELECT 'c2', id FROM issues"
require_discards a "comments c0;issues 1" sync --on-conflict ours
push_sql a "INSERT INTO comments SELECT 'c1', id FROM issues"
assert_one_of "$(query_remote "SELECT id FROM comments ORDER BY id")" "c0;c1;c2"
