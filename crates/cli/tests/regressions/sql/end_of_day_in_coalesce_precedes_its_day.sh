#!/usr/bin/env bash
# A computed bound of 24:00:00 inside coalesce() follows every time of its day, or is refused. CONTROL=1 writes 23:59:59.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, created_at TIMESTAMP, last_day TEXT)" \
  "INSERT INTO t VALUES (1, '2027-01-01 20:00', '2027-01-01'), (2, '2027-01-02 01:00', '2027-01-01')"
time=24:00:00; [ -z "${CONTROL:-}" ] || time=23:59:59
assert_query_result "SELECT id FROM t WHERE created_at <= coalesce(last_day || ' $time', '9999')" 1 or_refused
