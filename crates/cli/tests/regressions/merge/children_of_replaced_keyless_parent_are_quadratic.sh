#!/usr/bin/env bash
# The conflicts of new children of a row without a primary key do not take CPU time per child and concurrent REPLACE of
# that row. The baseline is a row without such commits. CONTROL=1 updates the row instead.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE users (login TEXT UNIQUE, seen INTEGER);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login))" "INSERT INTO users VALUES ('al', 0), ('bo', 0)" a b c
statement="REPLACE INTO users VALUES ('al', {index})"
[ -z "${CONTROL:-}" ] || statement="UPDATE users SET seen = {index} WHERE login = 'al'"
for index in {1..200}; do commit_sql a "${statement/\{index\}/$index}"; done
sync_clones a
commit_sql b "$(render_series 5000) INSERT INTO grants SELECT i, 'al' FROM series"
commit_sql c "$(render_series 5000) INSERT INTO grants SELECT -i, 'bo' FROM series"

get_node_cpu_ms() { awk -v rate="$(getconf CLK_TCK)" '{ printf "%d\n", ($14 + $15) * 1000 / rate }' "/proc/${node_process_ids[1]}/stat"; }

# require_sync CLONE OUTCOME
require_sync() { [ "$(get_outcome "$1" sync)" = "$2" ] || fail_setup "the outcome of the sync of $1 is not $2"; }

# measure_sync_cpu_ms CLONE OUTCOME: the CPU time of the sync in the clone and in the node.
measure_sync_cpu_ms() {
  local start_ms=$(get_node_cpu_ms)
  local clone_ms=$(measure_cpu_ms require_sync "$@")
  echo $((clone_ms + $(get_node_cpu_ms) - start_ms))
}

baseline_ms=$(measure_sync_cpu_ms c ok)
outcome=conflict; [ -z "${CONTROL:-}" ] || outcome=ok
assert_ratio "CPU time with the replaced parent / with another" "$(measure_sync_cpu_ms b $outcome)" "$baseline_ms" 10 200
[ -n "${CONTROL:-}" ] || run_command b resolve --sql "UPDATE grants SET holder = 'al' WHERE id > 0"
sync_clones b
assert_one_of "$(query_remote "SELECT count(*), max(seen) FROM grants JOIN users ON login = holder WHERE id > 0")" 5000,200
