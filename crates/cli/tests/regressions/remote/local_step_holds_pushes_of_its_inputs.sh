#!/usr/bin/env bash
# The switch to a migration that fills a local table from a synced one does not hold the pushes that write that table.
# Cause: the leader runs the statement again under the switch lock. CONTROL=1 pushes to another table.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE samples (id INTEGER PRIMARY KEY); CREATE TABLE t (id INTEGER PRIMARY KEY)" \
  "$(render_series 4000) INSERT INTO t SELECT i FROM series" a probe
table=t
[ -z "${CONTROL:-}" ] || table=samples
write_migration a "CREATE LOCAL TABLE lengths (id INTEGER PRIMARY KEY, length INTEGER);
  INSERT INTO lengths SELECT id, length(replace(printf('%0100000d', id), '0', 'ab')) FROM t"
migrate_ms=$(measure_wall_ms run_command a migrate --from a.migrations --priority normal)
run_command a push --upgrade &
upgrade_process_id=$!
stall_ms=$(for ((id = 5000; ; id++)); do
  commit_sql probe "INSERT INTO $table VALUES ($id)"
  measure_wall_ms try_command probe push 2>/dev/null
  kill -0 $upgrade_process_id 2>/dev/null || break
done | compute_maximum)
wait $upgrade_process_id
assert_ratio "longest push relative to one run of the migration" "$stall_ms" "$migrate_ms" 0.2
