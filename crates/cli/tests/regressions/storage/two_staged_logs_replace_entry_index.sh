#!/usr/bin/env bash
# If two databases of a store have staged the same migration, each has an entry index, which an idle daemon does not build again.
. "$(dirname "$0")/../common.sh"
require_idle_machine
for name in a b; do
  create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT)" "$(render_series 6000) INSERT INTO t SELECT i, '$name' FROM series" $name
  run_command . clone "$cluster_url/$name" agent_$name --store store
done
for name in a b; do
  column=size
  [ -z "${CONTROL:-}" ] || column=size_$name
  apply_migration $name "ALTER TABLE t ADD COLUMN $column INTEGER"
  run_command $name push --upgrade --stage
  run_command agent_$name sync
done
count_indexes() { find store/references -name 'entry-index-*' -size +0 | wc -l; }
has_both_indexes() { [ "$(count_indexes)" = 2 ]; }
wait_until 60 has_both_indexes || true
read_modification_times() { stat -c %y store/references/entry-index-*; }
initial_times=$(read_modification_times)
# The daemon checks each index every 2 s.
sleep 5
[ "$(read_modification_times)" = "$initial_times" ] && outcome=unchanged || outcome=rewritten
try_command agent_a daemon stop
assert_one_of "$(count_indexes) $outcome" "2 unchanged"
