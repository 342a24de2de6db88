#!/usr/bin/env bash
# Through `serve`, `date(t) >= current_date - 30` gives PostgreSQL's answer or is refused, as `t >= current_date - 30` is.
# CONTROL=1 subtracts an interval.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, created_at TIMESTAMP)" "INSERT INTO issues VALUES (1, '2001-01-01'), (2, now())"
start_serve a
days=30
[ -z "${CONTROL:-}" ] || days="interval '30 days'"
assert_one_of "$(psql -XAt -c "SELECT group_concat(id) FROM issues WHERE date(created_at) >= current_date - $days" || echo refused)" 2 refused
