#!/usr/bin/env bash
# An untyped parameter that passes through `nullif(..., '')` and meets a literal number is not sorted as text. CONTROL=1 casts it.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE results (n INTEGER)" ""
start_serve a
statement="INSERT INTO results SELECT max(coalesce(nullif(column1, '')${CONTROL:+::int}, 20)) FROM (VALUES (\$1), (NULL))"
assert_one_of "$(execute_with_parameter "$statement" 0 7): $(query_rows a "SELECT n FROM results")" "ok: 20" "refused: "
