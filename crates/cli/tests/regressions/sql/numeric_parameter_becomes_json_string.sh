#!/usr/bin/env bash
# A parameter that is declared as numeric, as psycopg sends a Decimal, is a number to the builders of JSON and arrays.
# CONTROL=1 declares it as float8.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, metadata JSON)" "INSERT INTO issues VALUES (1, '{}')"
start_serve a
type_oid=1700
[ -z "${CONTROL:-}" ] || type_oid=701
outcome=$(execute_with_parameter "UPDATE issues SET metadata = metadata || jsonb_build_object('cost', \$1)" $type_oid 19.99)
assert_one_of "$outcome: $(query_rows a "SELECT jsonb_typeof(metadata -> 'cost') FROM issues")" "ok: number" "refused: "
