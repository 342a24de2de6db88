#!/usr/bin/env bash
# A late delete of an edited row never gives its references to the row that a migration inserted with its former content.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE labels (id UUID, name TEXT, CONTENT KEY id FROM (name)); CREATE TABLE issues (id INTEGER PRIMARY KEY, label UUID REFERENCES labels (id))" \
  "INSERT INTO labels (name) VALUES ('bug'); UPDATE labels SET name = 'defect'" a b
name=bug; [ "${CONTROL:-0}" != 1 ] || name=task
publish_migration a "INSERT OR IGNORE INTO labels (name) VALUES ('$name')"
push_sql a "INSERT INTO issues SELECT 1, id FROM labels WHERE name = 'defect'"
commit_sql b "DELETE FROM labels WHERE name = 'defect'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT name FROM issues JOIN labels ON labels.id = label")" "conflict: defect"
