#!/usr/bin/env bash
# Two late commits that together make a migration's join run for hours get an answer, and other late commits are delivered.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE flags (id INTEGER PRIMARY KEY); CREATE TABLE items (id INTEGER PRIMARY KEY); CREATE TABLE notes (id INTEGER PRIMARY KEY)" "" a b c d
publish_migration a "CREATE TABLE totals (id INTEGER PRIMARY KEY, total INTEGER); INSERT INTO totals SELECT 1, count(*)
  FROM flags CROSS JOIN items w CROSS JOIN items x CROSS JOIN items y CROSS JOIN items z WHERE w.id + x.id + y.id + z.id > 0"
# The trigger is the number of items.
commit_sql b "$(render_series $([ -n "${CONTROL:-}" ] && echo 5 || echo 1000)) INSERT INTO items SELECT i FROM series"
commit_sql c "INSERT INTO flags VALUES (1)"
commit_sql d "INSERT INTO notes VALUES (1)"
for clone in b c d; do run_command $clone migrate; done
run_command b sync
# The node's limit is 30 s of processor time, which can take much longer on a loaded machine.
timeout 240 "$binary" -C c push --retry-timeout 240s 2>&1 | tee push.log
assert_one_of "$(grep -c 'limits.query_cpu_seconds\|^Pushed 1 commit' push.log): $(get_outcome d sync)" "1: ok"
