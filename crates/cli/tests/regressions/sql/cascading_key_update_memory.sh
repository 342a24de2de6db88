#!/usr/bin/env bash
# An UPDATE of 200,000 keys with ON UPDATE CASCADE needs less than 1.5 times the memory of the same UPDATE without that action.
# Cause: the statement holds each changed key until it has updated all rows. CONTROL=1 has no action in either table.
. "$(dirname "$0")/../common.sh"
require_programs /usr/bin/time
row_count=${1:-200000}

# measure_update_kib CLONE ACTION
measure_update_kib() {
  create_database "CREATE TABLE parents (id INTEGER PRIMARY KEY, name TEXT UNIQUE); CREATE TABLE children (id INTEGER PRIMARY KEY, parent TEXT REFERENCES parents (name) $2)" \
    "$(render_series "$row_count") INSERT INTO parents SELECT i, printf('%0200d', i) FROM series" "$1"
  measure_peak_kib "$1" sql "UPDATE parents SET name = name || 'x'" >"$1.kib" || fail_setup "the update in clone $1 failed"
}

measure_update_kib plain ""
measure_update_kib cascading "$([ -n "${CONTROL:-}" ] || echo ON UPDATE CASCADE)"
assert_ratio "peak KiB with the action / without it" "$(cat cascading.kib)" "$(cat plain.kib)" 1.5
