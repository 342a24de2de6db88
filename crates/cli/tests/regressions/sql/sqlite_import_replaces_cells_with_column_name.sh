#!/usr/bin/env bash
# The cells of a column whose name has a Windows line break, as a wrapped spreadsheet header has, are imported.
. "$(dirname "$0")/../common.sh"
require_programs sqlite3
line_end='\r\n'
[ "${CONTROL:-0}" != 1 ] || line_end='\n'
printf "Item,\"Unit${line_end}Price\"\r\nbolt,12\r\nnut,13\r\n" >prices.csv
sqlite3 shop.db ".import --csv prices.csv prices" || fail_setup "sqlite3 failed"
[ "$(sqlite3 shop.db "SELECT * FROM prices" | paste -sd ';')" = "bolt|12;nut|13" ] || fail_setup "shop.db lacks the prices"
run_command . init a
outcome=$(get_outcome a import --sqlite shop.db)
assert_one_of "$outcome: $(query_rows a "WITH p(item, price) AS (SELECT * FROM prices) SELECT item, replace(price, char(10), ' ') FROM p")" \
  "ok: bolt,12;nut,13"
