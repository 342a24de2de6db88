#!/usr/bin/env bash
# A late update of one of 1,500 identical rows under ON DUPLICATE KEEP does not stall other databases.
. "$(dirname "$0")/../common.sh"
# The payloads are equal, except in the control.
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, kind TEXT, payload INTEGER)" \
  "$(render_series "${ROW_COUNT:-1500}") INSERT INTO events SELECT i, 'heartbeat', i * ${CONTROL:-0} FROM series" a b
commit_sql b "UPDATE events SET kind = 'timeout' WHERE id = 1"
publish_migration a "ALTER TABLE events REKEY id ON DUPLICATE KEEP"
run_command b migrate
assert_prepared_push long 5000 try_command b push
