#!/usr/bin/env bash
# The unchanged cells of updated rows count against a script's budget, so one that updates 20 rows of 500 kB is refused and changes nothing.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, description TEXT)" \
  "$(render_series 20) INSERT INTO issues SELECT i, NULL, printf('%.*c', 500000, 'x') FROM series" a
try_command a sql "UPDATE issues SET owner = 'all'" --commit take --on-remote
try_command a sql "UPDATE issues SET owner = 'one' WHERE id = 1" --commit take --on-remote
assert_one_of "$(query_remote "SELECT id, owner FROM issues WHERE owner IS NOT NULL")" "1,one"
