#!/usr/bin/env bash
# After `.sync --migrate`, the shell runs statements at the new schema version, as it does after `.migrate`.
# CONTROL=1 uses `.migrate`.
. "$(dirname "$0")/../common.sh"
require_programs script
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" b a
publish_migration b "ALTER TABLE issues ADD COLUMN title TEXT"
dot_command=".sync --migrate"; [ -z "${CONTROL:-}" ] || dot_command=.migrate
printf '%s\n' "$dot_command" "UPDATE issues SET title = 'new';" .quit | TERM=dumb timeout 30 script -qec "'$binary' -C a sql" /dev/null
assert_query_result "SELECT id, title FROM issues" "1,new"
