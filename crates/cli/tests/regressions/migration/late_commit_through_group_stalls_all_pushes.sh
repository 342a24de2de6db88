#!/usr/bin/env bash
# A late commit evaluates each group of a migration's GROUP BY a few times, and not once for each of its rows.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, kind TEXT)" \
  "$(render_series "${ROW_COUNT:-50000}") INSERT INTO events SELECT i, 'kind' || (i % 3) FROM series" a b
# One of the late events starts a group of its own.
first_kind=${CONTROL:+kind0}
commit_sql b "$(render_series "${LATE_ROW_COUNT:-600}")
  INSERT INTO events SELECT -i, iif(i = 1, '${first_kind:-new}', 'kind' || (i % 3)) FROM series"
publish_migration a "CREATE TABLE totals (kind TEXT PRIMARY KEY, event_count INTEGER); INSERT INTO totals SELECT kind, count(*) FROM events GROUP BY kind"
run_command b migrate
assert_prepared_push short 5000 try_command b sync
