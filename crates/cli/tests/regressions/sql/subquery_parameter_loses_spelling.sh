#!/usr/bin/env bash
# An untyped parameter that a common table passes to a comparison with a number and to a text use keeps its spelling there, or is refused.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE parts (id INTEGER PRIMARY KEY, code TEXT)" "INSERT INTO parts VALUES (1, '007'), (2, '7'), (7, 'x')"
start_serve a
sql="WITH input(term) AS (SELECT \$1) DELETE FROM parts WHERE EXISTS (SELECT 1 FROM input WHERE id = term OR code LIKE term)"
[ -z "${CONTROL:-}" ] || sql="DELETE FROM parts WHERE id = \$1 OR code LIKE \$1"
outcome=$(execute_with_parameter "$sql" 0 007)
assert_one_of "$outcome: $(query_rows a "SELECT id FROM parts")" "ok: 2" "refused: 1;2;7"

sql="INSERT INTO parts SELECT 9, term FROM (SELECT \$1 AS term) WHERE term > 0"
[ -z "${CONTROL:-}" ] || sql="INSERT INTO parts SELECT 9, term FROM (SELECT \$1 AS term)"
outcome=$(execute_with_parameter "$sql" 0 00123)
assert_one_of "$outcome: $(query_rows a "SELECT code FROM parts WHERE id = 9")" "ok: 00123" "refused: "
