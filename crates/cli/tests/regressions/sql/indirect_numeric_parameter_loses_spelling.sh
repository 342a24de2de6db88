#!/usr/bin/env bash
# A `numeric` parameter that reaches a TEXT column through `UPDATE ... FROM (VALUES ...)` keeps its spelling, or is refused.
# Promise: postgresql.md, a `numeric` parameter "keeps its spelling" where it is used as text.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, price TEXT)" "INSERT INTO t VALUES (1, '0.00')"
start_serve a
statement='UPDATE t SET price = v.column2 FROM (VALUES (1, $1)) AS v WHERE id = v.column1'
[ -z "${CONTROL:-}" ] || statement='UPDATE t SET price = $1'
assert_one_of "$(execute_with_parameter "$statement" 1700 1.10): $(query_rows a "SELECT price FROM t")" "ok: 1.10" "refused: 0.00"
