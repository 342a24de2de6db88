#!/usr/bin/env bash
# A small late push does not read the history of busy rows in a table that it does not write, and so holds no other push.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
increment="UPDATE counters SET hits = hits + 1"
has_new_push() { (($(read_metric 'pushes_total{verdict="accepted"}') > push_count + 10)); }

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE counters (id INTEGER PRIMARY KEY, hits INTEGER NOT NULL MERGE SUM)" \
  "$(render_series 10000) INSERT INTO issues SELECT i, 'title' FROM series" a late{1..8}
for index in {1..8}; do commit_sql late$index "UPDATE issues SET title = 'late' WHERE id % 100 = $index"; done
publish_migration a "ALTER TABLE issues ADD COLUMN length INTEGER; UPDATE issues SET length = length(title)"
for index in {1..8}; do run_command late$index migrate; done
push_sql a "$(render_series 20) INSERT INTO counters SELECT i, 0 FROM series"
start_serve a
[ -n "${CONTROL:-}" ] || write_commits 1 12000 200 "$increment"

push_count=$(read_metric 'pushes_total{verdict="accepted"}')
yes "$increment\\; SELECT anabranch_commit('edit'); SELECT anabranch_sync();" | head -n 2000 | psql -qX >/dev/null 2>&1 &
wait_until 30 has_new_push || fail_setup "the counters are not incremented"
pass_count=$(read_metric preparation_seconds_count) long_count=$(read_metric long_preparations_total)
for index in {1..8}; do run_command late$index push; done
echo "passes for 8 late pushes: $(($(read_metric preparation_seconds_count) - pass_count))"
assert_one_of "$(($(read_metric long_preparations_total) - long_count)) preparations without a budget" "0 preparations without a budget"
