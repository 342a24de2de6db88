#!/usr/bin/env bash
# A bulk UPDATE that stores an untyped 0.5 in a REAL column through coalesce(column, 0) succeeds.
# CONTROL=1 writes 0.0.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, price REAL)" "INSERT INTO t VALUES (1, 2)"
start_serve a
statement="UPDATE t SET price = coalesce(v.column2, 0${CONTROL:+.0}) FROM (VALUES (1, \$1)) AS v WHERE id = v.column1"
assert_one_of "$(execute_with_parameter "$statement" 0 0.5): $(query_rows a "SELECT price FROM t")" "ok: 0.5"
