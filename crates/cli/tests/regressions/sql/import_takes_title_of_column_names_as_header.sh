#!/usr/bin/env bash
# A CSV import skips a title line above the header, also if each of its words names a column.
# CONTROL=1 puts other words in the titles.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (name TEXT PRIMARY KEY, owner TEXT, status TEXT)" ""
titles=("Name, Status" "Name | Status"); [ -z "${CONTROL:-}" ] || titles=("Report, 2024" "Report | 2024")
for index in 0 1; do
  printf '%s\nname,owner,status\na%s,ann,open\n' "${titles[index]}" $index >rows.csv
  assert_one_of "$(get_outcome a import t rows.csv)" ok
done
# A valid row that names more columns under another delimiter stays a row.
printf 'name,owner\nb,bob\nname|owner|status,,\n' >rows.csv
assert_one_of "$(get_outcome a import t rows.csv)" ok
assert_query_result "SELECT name FROM t ORDER BY name" "a0;a1;b;name|owner|status"
