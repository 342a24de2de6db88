#!/usr/bin/env bash
# Promise (docs/postgresql.md, "Types"): bytea parameters work in text format, and a parameter with two readings is refused.
# `CAST($1 AS BLOB)` with the untyped bytea `\x00ff`, as pg8000 sends bytes, stores the 6 characters of that text instead of 2 bytes.
# `length($1)`, `hex($1)` and `instr(blob_column, $1)` also see the text, and `CAST($1 AS INTEGER)` of an untyped `true` is 0.
# Cause: Operator::Cast in frontend/src/typing/operations.rs gives its parameter no type, unlike create_strict_cast, so it defaults to text.
# CONTROL=1 declares the parameter as bytea.
. "$(dirname "$0")/../common.sh"
require_programs python3
create_local_database "CREATE TABLE files (id INTEGER PRIMARY KEY, content BLOB)" ""
start_serve a
outcome=$(execute_with_parameter 'INSERT INTO files VALUES (1, CAST($1 AS BLOB))' $((${CONTROL:-0} * 17)) '\x00ff')
assert_one_of "$outcome: $(query_rows a "SELECT hex(content) FROM files")" "ok: 00FF" "refused: "
