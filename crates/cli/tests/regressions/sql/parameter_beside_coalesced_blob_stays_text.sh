#!/usr/bin/env bash
# Promise (docs/postgresql.md): a parameter that is concatenated with a BLOB is a bytea.
# CONTROL=1 declares it as bytea.
. "$(dirname "$0")/../common.sh"
require_programs python3
create_local_database "CREATE TABLE files (id INTEGER PRIMARY KEY, data BLOB)" "INSERT INTO files VALUES (1, X'41')"
start_serve a
outcome=$(execute_with_parameter "UPDATE files SET data = CAST(coalesce(data, '') || \$1 AS BLOB)" "$((${CONTROL:-0} * 17))" '\x00ff')
assert_one_of "$outcome: $(query_rows a "SELECT hex(data) FROM files")" "ok: 4100FF"
