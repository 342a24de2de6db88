#!/usr/bin/env bash
# A semicolon file with one named column and empty unnamed ones, as a spreadsheet saves it, imports the cells.
. "$(dirname "$0")/../common.sh"
delimiter=';'
[ "${CONTROL:-0}" != 1 ] || delimiter=,
create_local_database "CREATE TABLE subscribers (email TEXT PRIMARY KEY)" ""
printf 'Email;;\r\nada@example.org;;\r\nbob@example.org;;\r\n;;\r\n' | tr ';' "$delimiter" >subscribers.csv
assert_one_of "$(get_outcome a import subscribers subscribers.csv): $(query_rows a "SELECT quote(email) FROM subscribers")" \
  "ok: 'ada@example.org';'bob@example.org'"
