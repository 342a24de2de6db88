#!/usr/bin/env bash
# A column that Django declares as `integer unsigned` compares as a number after an import, also if it has no value yet.
. "$(dirname "$0")/../common.sh"
require_programs sqlite3
quantity=NULL
[ "${CONTROL:-0}" != 1 ] || quantity=1
sqlite3 shop.db "CREATE TABLE items (id integer NOT NULL PRIMARY KEY, quantity integer unsigned NULL CHECK (quantity >= 0));
  INSERT INTO items VALUES (1, $quantity)" || fail_setup "sqlite3 failed"
run_command . init a
run_command a import --sqlite shop.db
run_command a sql "INSERT INTO items VALUES (2, 9), (3, 10), (4, 100)"
assert_one_of "$(query_rows a "SELECT quantity FROM items WHERE quantity > 5 ORDER BY quantity")" "9;10;100"
