#!/usr/bin/env bash
# A pull of a long series of late commits runs a migration's window function once, and not for each batch of the series.
# CONTROL=1 computes the column from its own row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB)" \
  "$(render_series 50000) INSERT INTO events SELECT i, 1 FROM series" a first each
commit_sql first "UPDATE events SET n = 2 WHERE id <= 24"
for index in {1..24}; do
  commit_sql first "INSERT INTO files VALUES ($index, zeroblob(2200000))"
  commit_sql each "INSERT INTO files VALUES ($index, zeroblob(2200000)); UPDATE events SET n = 2 WHERE id = $index"
done
total=$([ -n "${CONTROL:-}" ] && echo "id + 24" || echo "sum(n) OVER (ORDER BY id)")
publish_migration a "CREATE TABLE totals (id INTEGER PRIMARY KEY, total INTEGER); INSERT INTO totals SELECT id, $total FROM events"
for clone in first each; do run_command $clone migrate; done
push_sql a "INSERT INTO files VALUES (0, NULL)"

first_ms=$(measure_cpu_ms run_command first pull) each_ms=$(measure_cpu_ms run_command each pull)
assert_one_of "$(query_rows each "SELECT max(total), (SELECT count(*) FROM files) FROM totals")" "50024,25"
assert_ratio "CPU ms with an update in each commit / in the first" "$each_ms" "$first_ms" 2.5 500
