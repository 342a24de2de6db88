#!/usr/bin/env bash
# `import --sqlite` of a child of a table with PRIMARY KEY (name COLLATE NOCASE) takes at most 5 times the CPU time that it takes without the collation.
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs sqlite3
# measure_import_ms CLONE COLLATE_CLAUSE
measure_import_ms() {
  sqlite3 "$1.db" "CREATE TABLE users (name TEXT, PRIMARY KEY (name $2)); CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT REFERENCES users);
    $(render_series 10000) INSERT INTO users SELECT 'user' || i FROM series; INSERT INTO issues SELECT rowid, name FROM users" || fail_setup "sqlite3 failed"
  run_command . init "$1"
  measure_cpu_ms run_command "$1" import --sqlite "$PWD/$1.db"
}
collation="COLLATE NOCASE"
[ -z "${CONTROL:-}" ] || collation=
assert_ratio "CPU time with the collation / without it" "$(measure_import_ms a "$collation")" "$(measure_import_ms b "")" 5 100
