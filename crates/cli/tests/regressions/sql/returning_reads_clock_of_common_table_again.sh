#!/usr/bin/env bash
# A materialized common table that reads 'now' has one value in a whole DML statement. CONTROL=1 reads now().
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE jobs (id INTEGER PRIMARY KEY, token TEXT)" "INSERT INTO jobs VALUES (1, NULL)"
time="'now'"; [ -z "${CONTROL:-}" ] || time="now()"
assert_query_result "$(render_series 200000), clock AS MATERIALIZED (SELECT strftime('%H:%M:%f', $time) AS value, count(*) FROM series)
  UPDATE jobs SET token = (SELECT value FROM clock) RETURNING iif(token = (SELECT value FROM clock), 'equal', 'different')" equal
