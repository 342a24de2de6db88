#!/usr/bin/env bash
# Promise (merging.md#resolving): a resolution that restores a row also restores "the children that the winning side has".
# Cause: Choice::list_defeated_children reads the winner's rows at Sides::find_last_version of the delete. That is the old version if a
# migration rekeys the parent or moves other rows out of its table, so no child is found, and the acknowledged comment stays retracted.
# CONTROL=1 publishes an unrelated migration. VARIANT=rekey rekeys the issues instead of moving the wisps, of which there are none.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, kind TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES ('1', 'title', 'task'); INSERT INTO comments VALUES ('c0', '1')" a b
migration="CREATE TABLE wisps (id TEXT PRIMARY KEY, title TEXT, kind TEXT);
  INSERT INTO wisps SELECT * FROM issues WHERE kind = 'wisp'; DELETE FROM issues WHERE kind = 'wisp'"
[ "${VARIANT:-}" != rekey ] || migration="ALTER TABLE issues REKEY id FROM (title)"
[ -z "${CONTROL:-}" ] || migration="CREATE TABLE unrelated (id INTEGER)"
commit_sql b "DELETE FROM issues"
publish_migration a "$migration"
push_sql a "INSERT INTO comments SELECT 'c1', id FROM issues"
run_command b migrate
run_command b sync --on-conflict ours
commit_sql a "INSERT INTO comments SELECT 'c2', id FROM issues"
run_command a sync --on-conflict ours
assert_one_of "$(query_remote "SELECT id FROM comments ORDER BY id")" "c0;c1;c2"
