#!/usr/bin/env bash
# `--param 100.0` divides as the literal 100.0 does, or is refused as it is through `serve`.
# CONTROL=1 casts the parameter with ::float8.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, done INTEGER, total INTEGER, percent REAL)" "INSERT INTO issues VALUES (1, 1, 8, NULL)"
outcome=$(get_outcome a sql "UPDATE issues SET percent = done * \$1${CONTROL:+::float8} / total" --param 100.0)
assert_one_of "$outcome: $(query_rows a "SELECT percent FROM issues")" "ok: 12.5" "refused: "
