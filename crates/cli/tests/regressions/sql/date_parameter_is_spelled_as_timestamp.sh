#!/usr/bin/env bash
# A parameter that is declared as date, as psycopg sends a datetime.date, is spelled as a date in JSON and by ::text.
# CONTROL=1 also casts the parameter with ::date.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, metadata JSON, is_due BOOLEAN)" \
  "INSERT INTO issues VALUES (1, '{\"due\": \"2026-01-31\"}', FALSE)"
start_serve a
outcome=$(execute_with_parameter "UPDATE issues SET is_due = TRUE WHERE metadata @> jsonb_build_object('due', \$1${CONTROL:+::date})" 1082 2026-01-31)
assert_one_of "$outcome: $(query_rows a "SELECT is_due FROM issues")" "ok: true" "refused: false"
