#!/usr/bin/env bash
# If a local script does not meet --expect-rows, the error names no claim and suggests no pull in a database without a remote.
# CONTROL=1 expects the actual row count.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues (id) VALUES (1), (2)"
row_count=1; [ -z "${CONTROL:-}" ] || row_count=2
"$binary" -C a sql "UPDATE issues SET owner = 'a'" --expect-rows $row_count &>output
cat output
assert_one_of "$(grep -cE 'claim|anabranch pull' output) lines name a claim or a pull" "0 lines name a claim or a pull"
