#!/usr/bin/env bash
# An INSERT whose CHECK has a short computed LIKE pattern takes at most 3 times the instructions that it takes with a literal pattern.
. "$(dirname "$0")/../common.sh"
require_programs valgrind
# count_insert_instructions CLONE PATTERN
count_insert_instructions() {
  create_local_database "CREATE TABLE issues (id TEXT PRIMARY KEY, project TEXT, CHECK (id LIKE $2))" "" "$1"
  count_instructions "$1" sql "$(render_series 200000) INSERT INTO issues SELECT 'a-' || i, 'a' FROM series"
}
pattern="project || '-%'"
[ -z "${CONTROL:-}" ] || pattern="'a-%'"
assert_ratio "instructions with the pattern / with a literal" "$(count_insert_instructions a "$pattern")" "$(count_insert_instructions b "'a-%'")" 3
