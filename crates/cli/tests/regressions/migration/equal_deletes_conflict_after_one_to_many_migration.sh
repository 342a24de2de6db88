#!/usr/bin/env bash
# A delete of a derived row conflicts with a late commit that removes the same derived row, and the row stays absent if that commit wins.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, tags JSON)" "INSERT INTO issues VALUES ('1', '[\"bug\",\"ui\"]')" a b
publish_migration a "CREATE TABLE labels (issue_id TEXT, name TEXT, PRIMARY KEY (issue_id, name));
  INSERT INTO labels SELECT issues.id, tag.value FROM issues, json_each(issues.tags) AS tag; ALTER TABLE issues DROP COLUMN tags"
[ -n "${CONTROL:-}" ] || push_sql a "DELETE FROM labels WHERE name = 'ui'"
commit_sql b "UPDATE issues SET tags = '[\"bug\"]'"
run_command b migrate
[ -n "${CONTROL:-}" ] || require_stop b "moved labels 1 ui"
require_discards b "$([ -n "${CONTROL:-}" ] || echo "labels 1 ui")" sync --on-conflict ours
assert_one_of "$(query_remote "SELECT name FROM labels")" bug
