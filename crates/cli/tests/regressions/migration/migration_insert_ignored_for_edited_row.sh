#!/usr/bin/env bash
# An insert in a migration is no duplicate of an edited row that holds its content key, as in `sql`.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE labels (id UUID, name TEXT, CONTENT KEY id FROM (name))" "INSERT INTO labels (name) VALUES ('bug')"
if [ -n "${CONTROL:-}" ]; then
  commit_sql a "DELETE FROM labels; INSERT INTO labels (name) VALUES ('defect')"
else
  commit_sql a "UPDATE labels SET name = 'defect'"
fi
assert_migration_result "INSERT OR IGNORE INTO labels (name) VALUES ('bug')" "SELECT name FROM labels ORDER BY name" "bug;defect"
