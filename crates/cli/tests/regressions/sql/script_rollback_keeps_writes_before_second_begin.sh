#!/usr/bin/env bash
# In a script, ROLLBACK undoes all writes since the first BEGIN even if another BEGIN follows it, or the script is refused.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1), (2)"
second_begin=$([ "${CONTROL:-0}" = 1 ] || echo "BEGIN;")
assert_statement_result "BEGIN; DELETE FROM issues; $second_begin INSERT INTO issues VALUES (3); ROLLBACK;" \
  "SELECT id FROM issues" "1;2" or_refused
