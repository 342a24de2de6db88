#!/usr/bin/env bash
# The clone's rows plus the lines of `watch` have each insert once, also if the reader restarts with the cursor of a line.
# CONTROL=1 reads both lines without a restart.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY)" "" a b
push_sql b "INSERT INTO events VALUES (1)"
run_command a sql "INSERT INTO events VALUES (2)" --commit claim --push
push_sql b "INSERT INTO events VALUES (3)"
if [ -n "${CONTROL:-}" ]; then
  "$binary" -C a watch -n 2 >lines
else
  "$binary" -C a watch -n 1 >lines
  "$binary" -C a watch -n 1 --since "$(jq -r .cursor lines)" >>lines
fi
assert_one_of "$(query_rows a "SELECT id FROM events") + $(jq -r '.changes[].key.id' lines | paste -sd ';')" "2 + 1;3"
