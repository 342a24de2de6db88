#!/usr/bin/env bash
# The result of ->> is text where it is compared with text, also by nullif.
# CONTROL=1 writes the CASE that nullif stands for.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, metadata JSON)" \
  "INSERT INTO issues VALUES (1, '{\"parent\": 0}'), (2, '{\"parent\": 1}')"
parent="nullif(metadata ->> 'parent', '0')"
[ -z "${CONTROL:-}" ] || parent="CASE WHEN metadata ->> 'parent' = '0' THEN NULL ELSE metadata ->> 'parent' END"
assert_query_result "SELECT id FROM issues WHERE $parent IS NULL" 1 or_refused
