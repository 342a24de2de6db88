#!/usr/bin/env bash
# A CHECK with two bounds retracts only the 9 newest decrements that violate it. CONTROL=1 has no upper bound.
. "$(dirname "$0")/../common.sh"
condition="stock BETWEEN 0 AND 100"
[ -z "${CONTROL:-}" ] || condition="stock >= 0"
create_database "CREATE TABLE bins (id INTEGER PRIMARY KEY, stock INTEGER MERGE SUM CHECK ($condition))" "INSERT INTO bins VALUES (1, 100)" a b
for difference in -95 90 -5 -5 -5 -5 -5 -5 -5 -5 -5 -5 -5 -5; do commit_sql b "UPDATE bins SET stock = stock + $difference"; done
push_sql a "UPDATE bins SET stock = stock - 80"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT stock FROM bins")" "ok: 0"
