#!/usr/bin/env bash
# Promise (docs/postgresql.md, "Differences"): a parameter gives PostgreSQL's result, is refused, or is a listed difference.
# pg8000 sends the float 100.0 as the untyped text "100.0". `$1 * done / total` then divides integers and stores 42.0 in a REAL column,
# where the literal 100.0 gives 42.857. PostgreSQL refuses "100.0" for an integer parameter.
# Cause: infer_arithmetic (frontend/src/typing/operations.rs) makes the parameter INTEGER, and WireType::parse_text (pgwire/src/values.rs)
# uses the lenient ColumnType::parse_text of imports, which drops ".0".
# CONTROL=1 declares the parameter as float8.
. "$(dirname "$0")/../common.sh"
require_programs python3
create_local_database "CREATE TABLE epics (id INTEGER PRIMARY KEY, done INTEGER, total INTEGER, percent REAL)" "INSERT INTO epics VALUES (1, 3, 7, 0)"
start_serve a
outcome=$(execute_with_parameter 'UPDATE epics SET percent = $1 * done / total' $((${CONTROL:-0} * 701)) 100.0)
assert_one_of "$outcome: $(query_rows a "SELECT round(percent, 2) FROM epics")" "ok: 42.86" "refused: 0.0"
