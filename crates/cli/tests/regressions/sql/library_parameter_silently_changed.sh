#!/usr/bin/env bash
# The library refuses a NaN parameter and a TIMESTAMP parameter outside the years 0 to 9999, instead of storing another value.
. "$(dirname "$0")/../common.sh"
require_example library_parameter_values
create_local_database "CREATE TABLE samples (id INTEGER PRIMARY KEY, score REAL, created_at TIMESTAMP)" \
  "INSERT INTO samples VALUES (1, 0.5, '2026-01-01')"
output=$("$example" a | paste -sd ' ')
[ -n "$output" ] || fail_setup "$example printed nothing"
assert_one_of "$output" "score=exact_or_refused created_at=exact_or_refused"
