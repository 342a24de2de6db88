#!/usr/bin/env bash
# A late delete of an edited row never brings back a row that a migration inserted and a newer commit deleted.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE labels (id UUID, name TEXT, CONTENT KEY id FROM (name))" \
  "INSERT INTO labels (name) VALUES ('bug'); UPDATE labels SET name = 'defect'" a b
name=bug; [ "${CONTROL:-0}" != 1 ] || name=task
publish_migration a "INSERT OR IGNORE INTO labels (name) VALUES ('$name')"
push_sql a "DELETE FROM labels WHERE name = '$name'"
commit_sql b "DELETE FROM labels WHERE name = 'defect'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT name FROM labels")" "conflict: defect" "ok: "
