#!/usr/bin/env bash
# A quoted number or time is compared by its value with a computed one, or the statement is refused.
# Promise: sql.md, the table of refused comparisons.
# Cause (frontend/src/typing/literals.rs): is_computed is false for a numeric literal, so one such branch of a compound or recursive query
# exempts its column. The time check needs a `T`, and misses an offset after a space. CONTROL=1 casts the literals.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, at TIMESTAMP)" "INSERT INTO t VALUES (1, '2027-01-08T10:00:00Z')"
number_count=$(query_rows a "$(render_series 5) SELECT count(*) FROM series WHERE i < '2'${CONTROL:+::INTEGER}")
time_count=$(query_rows a "SELECT count(*) FROM t WHERE datetime(at) > '2027-01-08 11:00:00+02:00'${CONTROL:+::TIMESTAMP}")
assert_one_of "${number_count/refused/1} ${time_count/refused/1}" "1 1"
