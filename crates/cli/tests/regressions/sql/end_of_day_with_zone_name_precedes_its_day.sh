#!/usr/bin/env bash
# Promise (no wrong rows): a bound with the hour 24 follows every time of its day, or is refused.
# It precedes its day if a zone name follows the time. Cause: is_invalid_time accepts only digits and ":.+-Z" after the date.
# PARAMETER=1 builds the bound from a parameter. CONTROL=1 leaves out the zone name.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, created_at TIMESTAMP, is_due INTEGER)" \
  "INSERT INTO t VALUES (1, '2027-01-01 20:00', 0), (2, '2027-01-02 01:00', 0)"
time="24:00:00 UTC"; [ -z "${CONTROL:-}" ] || time=24:00:00
if [ -n "${PARAMETER:-}" ]; then
  start_serve a
  outcome=$(execute_with_parameter "UPDATE t SET is_due = 1 WHERE created_at <= \$1 || ' $time'" 0 2027-01-01)
  assert_one_of "$outcome: $(query_rows a "SELECT id FROM t WHERE is_due = 1")" "ok: 1" "refused: "
else
  assert_query_result "SELECT id FROM t WHERE created_at <= iif(is_due = 0, '2027-01-01 $time', created_at)" 1 or_refused
fi
