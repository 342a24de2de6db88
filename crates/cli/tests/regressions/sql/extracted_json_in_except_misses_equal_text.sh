#!/usr/bin/env bash
# The result of ->> is text where it is compared with text, also by EXCEPT, INTERSECT and UNION.
# CONTROL=1 writes the same query with NOT IN.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id TEXT PRIMARY KEY); CREATE TABLE events (id INTEGER PRIMARY KEY, metadata JSON)" \
  "INSERT INTO issues VALUES ('7'), ('8'); INSERT INTO events VALUES (1, '{\"issue\": 7}')"
query="SELECT id FROM issues EXCEPT SELECT metadata ->> 'issue' FROM events"
[ -z "${CONTROL:-}" ] || query="SELECT id FROM issues WHERE id NOT IN (SELECT metadata ->> 'issue' FROM events)"
assert_query_result "$query" 8 or_refused
