#!/usr/bin/env bash
# A RANGE frame with a numeric offset over a TIMESTAMP is refused like other arithmetic on one, or covers the earlier rows.
# CONTROL=1 orders by unixepoch().
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE events (id INTEGER PRIMARY KEY, created_at TIMESTAMP)" \
  "INSERT INTO events VALUES (1, '2026-03-01 10:00:00'), (2, '2026-03-01 10:00:01'), (3, '2026-03-01 10:00:02')"
sort_key=created_at
[ -z "${CONTROL:-}" ] || sort_key="unixepoch(created_at)"
assert_query_result "SELECT count(*) OVER (ORDER BY $sort_key RANGE BETWEEN 86400 PRECEDING AND CURRENT ROW) FROM events" "1;2;3" or_refused
