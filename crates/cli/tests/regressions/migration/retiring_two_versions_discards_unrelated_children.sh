#!/usr/bin/env bash
# A late insert of an unrelated parent does not conflict with new children after the version that split its table is retired.
# CONTROL=1 retires only version 1.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, description TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues)" \
  "INSERT INTO issues VALUES ('1', 'one', 'text'), ('2', 'two', 'text')" a b
migration="CREATE TABLE details (issue_id TEXT PRIMARY KEY REFERENCES issues, description TEXT);
  INSERT INTO details SELECT id, description FROM issues; ALTER TABLE issues DROP COLUMN description"
publish_migration a "$migration"
publish_migration a "CREATE TABLE unrelated (id INTEGER)"
sync_clones a
commit_sql a "INSERT INTO comments SELECT title, id FROM issues"
commit_sql b "INSERT INTO issues VALUES ('3', 'three', 'text')"
run_command b migrate
sync_clones b
run_command b remote retire-version "${CONTROL:-2}"
assert_one_of "$(get_outcome a sync --on-conflict theirs): $(query_remote "SELECT id FROM comments ORDER BY id")" "ok: one;two"
