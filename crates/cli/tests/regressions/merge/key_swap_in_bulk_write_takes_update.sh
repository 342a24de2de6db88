#!/usr/bin/env bash
# An exchange of keys conflicts with a concurrent update of one of its rows, also in a commit of more than 10,000 rows.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, state TEXT, owner TEXT)" \
  "$(render_series 12000) INSERT INTO issues SELECT i, 'issue ' || i, 'open', NULL FROM series" a b
row_count=12000; [ "${CONTROL:-0}" != 1 ] || row_count=100
push_sql a "UPDATE issues SET state = 'done' WHERE id <= $row_count; UPDATE issues SET id = 3 - id WHERE id < 3"
commit_sql b "UPDATE issues SET owner = 'ada' WHERE id = 1"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT title FROM issues WHERE owner = 'ada'")" "ok: issue 1" "conflict: "
