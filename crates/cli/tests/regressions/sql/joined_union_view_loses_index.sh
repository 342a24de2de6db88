#!/usr/bin/env bash
# A search by primary key through three uses of a UNION ALL view of 24 tables takes at most 5 times the instructions of one through two uses.
. "$(dirname "$0")/../common.sh"
require_programs valgrind
schema= rows= arms=
for index in {0..23}; do
  schema+="CREATE TABLE events_$index (id INTEGER PRIMARY KEY, parent INTEGER, kind TEXT);"
  rows+="$(render_series 40000) INSERT INTO events_$index SELECT i + $index * 40000, i, 'opened' FROM series;"
  arms+="${arms:+ UNION ALL }SELECT * FROM events_$index"
done
create_local_database "$schema CREATE VIEW events AS $arms" "$rows"
baseline="SELECT * FROM events a JOIN events b ON b.id = a.parent"
query="$baseline JOIN events c ON c.id = b.parent"
[ -z "${CONTROL:-}" ] || query=$baseline
assert_ratio "instructions of the query / of the baseline" "$(count_instructions a sql "$query WHERE a.id = 5")" \
  "$(count_instructions a sql "$baseline WHERE a.id = 5")" 5
