#!/usr/bin/env bash
# A computed bound of 24:00:00 follows every time of its day. CONTROL=1 writes 23:59:59.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, created_at TIMESTAMP)" \
  "INSERT INTO t VALUES (1, '2027-01-01 20:00'), (2, '2027-01-02 01:00')"
start_serve a
time=24:00:00; [ -z "${CONTROL:-}" ] || time=23:59:59
outcome=$(execute_with_parameter "DELETE FROM t WHERE created_at > \$1 || ' $time'" 0 2027-01-01)
assert_one_of "$outcome: $(query_rows a "SELECT id FROM t")" "ok: 1"
