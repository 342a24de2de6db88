#!/usr/bin/env bash
# A `resolve --sql` update that matches a row under its old and its new key does not leave two rows.
# CONTROL=1 updates only the old key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT)" "INSERT INTO issues VALUES (1, 'one', NULL)" a b
push_sql a "UPDATE issues SET owner = 'ann'"
commit_sql b "UPDATE issues SET id = 2"
require_stop b "existence issues 1"
try_command b resolve --sql "UPDATE issues SET owner = 'bob' WHERE title = 'one' ${CONTROL:+AND id = 1}"
assert_one_of "$(query_rows b "SELECT count(*) FROM issues")" 1
