#!/usr/bin/env bash
# Slow late pushes to other databases do not stop the ordinary pushes of a branch.
. "$(dirname "$0")/../common.sh"
require_idle_machine exclusive
export ANABRANCH_DAEMON=off
increment="UPDATE counters SET hits = hits + 1"
# Creates the database NAME and six clones with a late bulk commit each. Their rows are cheap until the migration's setting grows.
create_slow_pushes() {
  local number
  create_database "CREATE TABLE jobs (id INTEGER PRIMARY KEY, size INTEGER); CREATE TABLE settings (id INTEGER PRIMARY KEY, size INTEGER)" \
    "INSERT INTO settings VALUES (1, 1)" $1 $1-{1..6}
  write_migration $1 "UPDATE jobs SET size = (SELECT length(replace(hex(zeroblob(size)), '0', 'ab')) FROM settings WHERE id = jobs.size)"
  for number in {1..6}; do
    commit_sql $1-$number "$(render_series 11000) INSERT INTO jobs SELECT $number * 100000 + i, 1 FROM series"
    run_command $1-$number migrate --from $1.migrations
  done
  push_sql $1 "UPDATE settings SET size = 50000"
  run_command $1 migrate --from $1.migrations
  run_command $1 push --upgrade
}

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE counters (id INTEGER PRIMARY KEY, hits INTEGER NOT NULL MERGE SUM)" \
  "$(render_series 10000) INSERT INTO issues SELECT i, 'title' FROM series" a late
commit_sql late "UPDATE issues SET title = 'late' WHERE id % 100 = 0"
publish_migration a "ALTER TABLE issues ADD COLUMN length INTEGER; UPDATE issues SET length = length(title)"
run_command late migrate
push_sql a "$(render_series 20) INSERT INTO counters SELECT i, 0 FROM series"
start_serve a
write_commits 1 8000 200 "$increment"
for index in {1..8}; do create_slow_pushes slow$index; done

{ echo '\timing on'; while [ ! -e finished ] && ((SECONDS < 280)); do echo "$increment\\; SELECT anabranch_commit('edit'); SELECT anabranch_sync();"; sleep 0.002; done; } |
  psql -qX >latencies 2>&1 &
writer_id=$!
sleep 1
[ -n "${CONTROL:-}" ] || for clone in slow{1..8}-{1..6}; do "$binary" -C $clone push &>/dev/null & done
sleep 1
run_command late push
touch finished; wait $writer_id
assert_ratio "seconds of the slowest ordinary sync" "$(awk '/^Time/ { print int($2) }' latencies | compute_maximum)" 1000 2
