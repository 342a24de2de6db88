#!/usr/bin/env bash
# A switch to a published version does not fail on synced rows that only the branch being left has.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, body TEXT)" \
  "INSERT INTO t VALUES (1, 'x'), (2, 'x')" a b
push_sql a "DELETE FROM t WHERE id = 2"
local_statement="CREATE INDEX notes_body ON notes (body)"; [ "${CONTROL:-0}" != 1 ] || local_statement=
publish_migration a "CREATE UNIQUE INDEX t_name ON t (name); $local_statement"
run_command b fetch
assert_one_of "$(get_outcome b switch -c work origin/main): $(query_rows b "SELECT id FROM t")" "ok: 1"
