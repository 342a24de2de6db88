#!/usr/bin/env bash
# A parameter that is declared as jsonb, as psycopg sends a Jsonb, is a document to the builders and operators of JSON.
# CONTROL=1 also casts the parameter with ::jsonb.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, metadata JSON)" "INSERT INTO issues VALUES (1, '{}')"
start_serve a
outcome=$(execute_with_parameter "UPDATE issues SET metadata = metadata || jsonb_build_object('labels', \$1${CONTROL:+::jsonb})" 3802 '["bug"]')
assert_one_of "$outcome: $(query_rows a "SELECT jsonb_typeof(metadata -> 'labels') FROM issues")" "ok: array" "refused: "
