#!/usr/bin/env bash
# Through `serve`, the difference of two date() values is PostgreSQL's number of days, or is refused. So is date(t) + 1.
# CONTROL=1 uses a cast.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, opened_at TIMESTAMP, closed_at TIMESTAMP)" "INSERT INTO issues VALUES (1, '2026-03-01', '2026-03-20')"
start_serve a
expression="date(closed_at) - date(opened_at)"; [ -z "${CONTROL:-}" ] || expression="closed_at::date - opened_at::date"
assert_one_of "$(psql -XAt -c "SELECT $expression FROM issues" || echo refused)" 19 refused
