#!/usr/bin/env bash
# An INSERT whose CHECK has a short computed LIKE pattern takes at most 3 times the CPU time that it takes with a literal pattern.
. "$(dirname "$0")/../common.sh"
require_idle_machine
# measure_insert_ms CLONE PATTERN
measure_insert_ms() {
  create_local_database "CREATE TABLE issues (id TEXT PRIMARY KEY, project TEXT, CHECK (id LIKE $2))" "" "$1"
  measure_cpu_ms run_command "$1" sql "$(render_series 200000) INSERT INTO issues SELECT 'a-' || i, 'a' FROM series"
}
pattern="project || '-%'"
[ -z "${CONTROL:-}" ] || pattern="'a-%'"
assert_ratio "CPU time with the pattern / with a literal" "$(measure_insert_ms a "$pattern")" "$(measure_insert_ms b "'a-%'")" 3 100
