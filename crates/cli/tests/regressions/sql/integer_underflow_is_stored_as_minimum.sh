#!/usr/bin/env bash
# Promise (docs/sql.md, "Types"): a value that a column cannot hold without loss is a type error.
# A subtraction that passes the smallest INTEGER by up to 1,024 succeeds and stores that smallest value.
# Cause: SQLite returns the overflow as the REAL -2^63, which ColumnType::coerce accepts as a whole real.
# CONTROL=1 overflows in the positive direction, which is refused.
. "$(dirname "$0")/../common.sh"
sign=-
[ -z "${CONTROL:-}" ] || sign=+
create_local_database "CREATE TABLE counters (value INTEGER)" "INSERT INTO counters VALUES (${sign}9223372036854775800)"
assert_one_of "$(get_outcome a sql "UPDATE counters SET value = value $sign 100")" refused
