#!/usr/bin/env bash
# A valid CSV file whose first line names only columns of the table imports its own rows, whatever its quoted fields contain.
# CONTROL=1 puts other words in the field.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, body TEXT, status TEXT)" ""
words="id|title|status"; [ -z "${CONTROL:-}" ] || words="one|two|three"
printf 'id,body\na-1,First\na-2,"The report prints:\n%s\nb-7|Crash|open"\n' "$words" >issues.csv
outcome=$(get_outcome a import issues issues.csv)
assert_one_of "$outcome: $(query_rows a "SELECT id FROM issues")" "ok: a-1;a-2"
