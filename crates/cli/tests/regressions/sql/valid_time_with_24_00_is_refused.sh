#!/usr/bin/env bash
# A computed bound whose minutes and seconds are 24:00 is a valid time. CONTROL=1 writes 25:00.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, created_at TIMESTAMP, day TEXT, hour INTEGER)" \
  "INSERT INTO t VALUES (1, '2027-01-01 10:00', '2027-01-01', 10), (2, '2027-01-01 11:00', '2027-01-01', 10)"
minutes=24:00; [ -z "${CONTROL:-}" ] || minutes=25:00
assert_one_of "$(query_rows a "SELECT id FROM t WHERE created_at <= day || ' ' || hour || ':' || '$minutes'")" 1
