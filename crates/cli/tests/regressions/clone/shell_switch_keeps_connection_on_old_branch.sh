#!/usr/bin/env bash
# After `.switch`, the shell runs statements on the branch that its prompt shows.
# CONTROL=1 switches before the shell starts.
. "$(dirname "$0")/../common.sh"
require_programs script
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)"
run_command a branch triage
[ -z "${CONTROL:-}" ] || run_command a switch triage
printf '%s\n' ".switch triage" "INSERT INTO issues VALUES (2);" .quit | TERM=dumb timeout 30 script -qec "'$binary' -C a sql" /dev/null
assert_query_result "SELECT branch, id FROM anabranch_status, issues" "triage,1;triage,2"
