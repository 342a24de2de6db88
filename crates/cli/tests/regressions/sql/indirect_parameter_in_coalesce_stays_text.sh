#!/usr/bin/env bash
# An untyped parameter that reaches `coalesce` beside an INTEGER through a common table is a number.
# Promise: postgresql.md, a parameter takes the type of the column beside it, and a value with two readings fails with 42P18.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE results (n INTEGER)" "INSERT INTO t VALUES (1, NULL), (2, 20)"
start_serve a
fallback=fallback
[ -z "${CONTROL:-}" ] || fallback='$1'
outcome=$(execute_with_parameter "WITH settings (fallback) AS (SELECT \$1) INSERT INTO results SELECT max(coalesce(n, $fallback)) FROM t, settings" 0 7)
assert_one_of "$outcome: $(query_rows a "SELECT n FROM results")" "ok: 20"
