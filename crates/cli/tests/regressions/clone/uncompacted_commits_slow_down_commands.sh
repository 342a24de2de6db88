#!/usr/bin/env bash
# The root hash of unpushed work, a bulk write and an unpublished migration take at most 1.5 times the instructions over 20,000 uncompacted
# row edits that they take over the same rows in trees. Cause: each first compacts the tail privately. CONTROL=1 has no tail.
. "$(dirname "$0")/../common.sh"
require_programs valgrind
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); CREATE INDEX t_by_n ON t (n)" \
  "$(render_series 100000) INSERT INTO t SELECT i, 0 FROM series" a
clones=(status import migrate)
for clone in "${clones[@]}"; do run_command . clone "$cluster_url/a" tail_$clone --store store; done
"$binary" -C tail_status fetch --follow &>daemon.log &
daemon_process_id=$!
is_following() { [ "$("$binary" -C tail_status daemon status --json | jq .is_running)" = true ]; }
wait_until 30 is_following || fail_setup "the daemon has not started: $(<daemon.log)"
for index in {0..19}; do push_sql a "UPDATE t SET n = id WHERE id % 100 = $index"; sync_clones tail_status; done
sync_clones tail_import tail_migrate
kill -KILL $daemon_process_id
for clone in "${clones[@]}"; do
  run_command . clone "$cluster_url/a" tree_$clone --store tree_store
  [ -z "${CONTROL:-}" ] || { rm -r tail_$clone; run_command . clone "$cluster_url/a" tail_$clone --store tree_store; }
done

count_status() { commit_sql "$1" "UPDATE t SET n = -1 WHERE id = 1"; count_instructions "$1" status --json; }
count_import() { count_instructions "$1" import t rows.csv; }
count_migrate() { count_instructions "$1" migrate --from a.migrations; }
{ echo id,n; seq -f %g,0 200001 220000; } >rows.csv
write_migration a "CREATE TABLE u (id INTEGER PRIMARY KEY)"
results=()
for clone in "${clones[@]}"; do
  result=$(assert_ratio "$clone over a tail / over trees" "$(count_$clone tail_$clone)" "$(count_$clone tree_$clone)" 1.5) || results+=("$clone")
  grep measured <<<"$result"
done
assert_one_of "above the limit: ${results[*]}" "above the limit: "
