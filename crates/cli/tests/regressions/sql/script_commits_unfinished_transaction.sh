#!/usr/bin/env bash
# A script of sql that ends after BEGIN and before COMMIT changes nothing, as in the shell, psql and sqlite3.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE labels (id INTEGER PRIMARY KEY)" "INSERT INTO labels VALUES (1), (2)"
printf '%s\n' "BEGIN;" "DELETE FROM labels;" "INSERT INTO labels VALUES (1);" "INSERT INTO labels VALUES (2);" "COMMIT;" >reload.sql
# The program that writes the script ends after line_count lines.
line_count=2
[ "${CONTROL:-0}" != 1 ] || line_count=5
head -n $line_count reload.sql | try_command a sql
assert_one_of "$(query_rows a "SELECT id FROM labels")" "1;2"
