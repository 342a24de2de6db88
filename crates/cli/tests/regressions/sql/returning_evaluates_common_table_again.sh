#!/usr/bin/env bash
# A materialized common table has one value in a whole DML statement, including RETURNING and ON CONFLICT, as in SQLite and PostgreSQL.
# CONTROL=1 returns the stored column.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE jobs (id INTEGER PRIMARY KEY, token TEXT)" "INSERT INTO jobs VALUES (1, NULL)"
result="(SELECT value FROM new_token)"
[ -z "${CONTROL:-}" ] || result=token
returned_token=$(query_rows a "WITH new_token AS MATERIALIZED (SELECT hex(randomblob(16)) AS value)
  UPDATE jobs SET token = (SELECT value FROM new_token) WHERE id = 1 RETURNING $result")
assert_one_of "$returned_token" "$(query_rows a "SELECT token FROM jobs")" refused
