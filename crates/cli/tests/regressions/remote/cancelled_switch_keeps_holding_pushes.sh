#!/usr/bin/env bash
# `remote cancel-upgrade` ends an upgrade, so the branch accepts pushes again, also if its switch was holding them for a recomputation.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, rank INTEGER); CREATE TABLE events (clone INTEGER)" \
  "$(render_series 4000) INSERT INTO t SELECT i, 0 FROM series" a b
# The expression stands in for a large table. One run takes about 15 s.
apply_migration a "UPDATE t SET rank = n.x FROM (SELECT id, row_number() OVER (ORDER BY id) + length(replace(hex(zeroblob(300000 + id % 2)), '0', 'ab')) AS x FROM t) n WHERE n.id = t.id"
run_ms=$(measure_wall_ms run_command a push --upgrade --stage)
push_sql b "INSERT INTO t VALUES (0, 0)"
commit_sql b "INSERT INTO events VALUES (1)"
[ -n "${CONTROL:-}" ] || "$binary" -C a push --upgrade --wait 0s >&2 &
sleep 1
run_command b remote cancel-upgrade
assert_ratio "ms of a sync after the cancellation / ms of one run" "$(measure_wall_ms run_command b sync)" "$run_ms" 0.2
