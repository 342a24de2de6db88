#!/usr/bin/env bash
# A date that coalesce() combines with text has no time, in a view as in a query.
# CONTROL=1 uses a subquery.
. "$(dirname "$0")/../common.sh"
query="SELECT coalesce(at::date, note) AS day FROM tasks"
create_local_database "CREATE TABLE tasks (id INTEGER PRIMARY KEY, at TIMESTAMP, note TEXT); CREATE VIEW days AS $query" \
  "INSERT INTO tasks VALUES (1, '2026-03-01 10:00', NULL)"
source=days
[ -z "${CONTROL:-}" ] || source="($query)"
assert_one_of "$(query_rows a "SELECT day FROM $source"): $(query_rows a "SELECT count(*) FROM ($query EXCEPT SELECT day FROM $source)")" "2026-03-01: 0"
