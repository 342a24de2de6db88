#!/usr/bin/env bash
# `statement_timeout` ends a statement that waits for the clone's lock.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO t VALUES (1, NULL)" a
start_serve a
# A paused writer holds the lock for 8 s.
if [ -z "${CONTROL:-}" ]; then
  "$binary" -C a sql "$(render_series 1000000000) UPDATE t SET owner = (SELECT max(i) FROM series)" &
  writer_process_id=$!
  sleep 1
  kill -STOP $writer_process_id
  { sleep 8; kill -KILL $writer_process_id; } &
fi
assert_ratio "ms for an INSERT / statement_timeout" \
  "$(measure_wall_ms psql -X -c "SET statement_timeout = 1000" -c "INSERT INTO t VALUES (2, NULL)")" 1000 3
