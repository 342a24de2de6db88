#!/usr/bin/env bash
# A late update of 20 rows costs about one run of a recomputed step, and not dozens.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, kind TEXT, body TEXT)" \
  "$(render_series "${ROW_COUNT:-50000}") INSERT INTO events SELECT i, 'kind' || (i % 3), 'old' FROM series" a b
commit_sql b "UPDATE events SET body = 'new' WHERE id <= 20"
query="WITH kept AS (SELECT * FROM events) SELECT * FROM kept"
[ -z "${CONTROL:-}" ] || query="SELECT * FROM events WHERE kind <> 'debug'"
publish_migration a "CREATE TABLE activity (id INTEGER PRIMARY KEY, kind TEXT, body TEXT); INSERT INTO activity $query; DROP TABLE events"
migrate_ms=$(measure_wall_ms run_command b migrate)
assert_ratio "push / migrate" "$(measure_wall_ms run_command b push)" "$migrate_ms" 5 1000
