#!/usr/bin/env bash
# A text parameter that is compared with a view's plain INTEGER column is accepted, as it is with the table's column and at f550863.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, state TEXT);
  CREATE VIEW open_issues AS SELECT id, title FROM issues WHERE state = 'open'" "INSERT INTO issues VALUES (7, 'crash', 'open')"
start_serve a
source=open_issues
[ -z "${CONTROL:-}" ] || source=issues
outcome=$(execute_with_parameter "UPDATE issues SET state = 'closed'
  WHERE id IN (SELECT id FROM $source WHERE title LIKE '%' || \$1 || '%' OR id = \$1)" 0 7)
assert_one_of "$outcome: $(query_rows a "SELECT state FROM issues")" "ok: closed"
