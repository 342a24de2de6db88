#!/usr/bin/env bash
# `import --sqlite` of a child of a table with PRIMARY KEY (name COLLATE NOCASE) takes at most 5 times the instructions that it takes without the collation.
. "$(dirname "$0")/../common.sh"
require_programs sqlite3 valgrind
# count_import_instructions CLONE COLLATE_CLAUSE
count_import_instructions() {
  sqlite3 "$1.db" "CREATE TABLE users (name TEXT, PRIMARY KEY (name $2)); CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT REFERENCES users);
    $(render_series 10000) INSERT INTO users SELECT 'user' || i FROM series; INSERT INTO issues SELECT rowid, name FROM users" || fail_setup "sqlite3 failed"
  run_command . init "$1"
  count_instructions "$1" import --sqlite "$PWD/$1.db"
}
collation="COLLATE NOCASE"
[ -z "${CONTROL:-}" ] || collation=
assert_ratio "instructions with the collation / without it" "$(count_import_instructions a "$collation")" "$(count_import_instructions b "")" 5
