#!/usr/bin/env bash
# An INSERT whose CHECK has a short computed LIKE pattern takes at most 3 times the system calls and the instructions that it takes
# with a literal pattern.
. "$(dirname "$0")/../common.sh"
require_programs strace valgrind
# count_insert UNIT CLONE PATTERN: UNIT is system_calls or instructions.
count_insert() {
  create_local_database "CREATE TABLE issues (id TEXT PRIMARY KEY, project TEXT, CHECK (id LIKE $3))" "" "$2"
  "count_$1" "$2" sql "$(render_series 200000) INSERT INTO issues SELECT 'a-' || i, 'a' FROM series"
}
pattern="project || '-%'"
[ -z "${CONTROL:-}" ] || pattern="'a-%'"
for unit in system_calls instructions; do
  assert_ratio "$unit with the pattern / with a literal" "$(count_insert $unit "a_$unit" "$pattern")" "$(count_insert $unit "b_$unit" "'a-%'")" 3
done
