#!/usr/bin/env bash
# A swap of keys conflicts with a late delete, also if the rows differ only in a dropped column.
# CONTROL=1 drops another column.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE seats (id INTEGER PRIMARY KEY, guest TEXT, label TEXT, unused TEXT)" \
  "INSERT INTO seats (id, label) VALUES (1, 'broken'), (2, 'intact')" a b
commit_sql b "DELETE FROM seats WHERE label = 'broken'"
push_sql a "UPDATE seats SET id = 3 - id"
publish_migration a "ALTER TABLE seats DROP COLUMN $([ -n "${CONTROL:-}" ] && echo unused || echo label)"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT id FROM seats")" "conflict: 1;2" "ok: 1"
