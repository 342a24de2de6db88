#!/usr/bin/env bash
# Under ON DUPLICATE FAIL, a line that is added to an export is refused if an exported row has its content.
# CONTROL=1 imports the added line separately.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE users (id UUID, name TEXT, CONTENT KEY id FROM (name))" \
  "INSERT INTO users (name) VALUES ('ada'); UPDATE users SET name = 'bob'; INSERT INTO users (name) VALUES ('ada')"
run_command a export users users.csv
commit_sql a "DELETE FROM users"
if [ "${CONTROL:-0}" = 1 ]; then run_command a import users users.csv; echo id,name >users.csv; fi
echo ,ada >>users.csv
assert_one_of "$(get_outcome a import users users.csv): $(query_rows a "SELECT name FROM users ORDER BY name")" "refused: " "refused: ada;bob"
