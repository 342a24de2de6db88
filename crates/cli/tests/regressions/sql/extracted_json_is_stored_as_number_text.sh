#!/usr/bin/env bash
# The result of ->> is text where it is used as text, so a TEXT column receives the JSON value's own spelling, as in PostgreSQL.
# CONTROL=1 casts the value with ::text.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, metadata JSON, value TEXT)" \
  "INSERT INTO issues (id, metadata) VALUES (1, '{\"v\": true}'), (2, '{\"v\": 1.10}'), (3, '{\"v\": 12345678901234567890}')"
assert_statement_result "UPDATE issues SET value = (metadata ->> 'v')${CONTROL:+::text}" "SELECT value FROM issues" "true;1.10;12345678901234567890" or_refused
