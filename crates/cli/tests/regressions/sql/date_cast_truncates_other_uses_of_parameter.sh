#!/usr/bin/env bash
# An untyped parameter that is cast to DATE keeps its time of day in its other uses, as at f550863.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE events (id INTEGER PRIMARY KEY, created_at TIMESTAMP)" \
  "INSERT INTO events VALUES (1, '2026-03-01 08:00'), (2, '2026-03-01 20:00')"
start_serve a
condition='created_at::date = $1::date AND created_at > $1'
[ -z "${CONTROL:-}" ] || condition='created_at > $1 AND created_at::date = $1::date'
outcome=$(execute_with_parameter "DELETE FROM events WHERE $condition" 0 "2026-03-01 12:00")
assert_one_of "$outcome: $(query_rows a "SELECT id FROM events")" "ok: 1"
