#!/usr/bin/env bash
# Promise (docs/merging.md, "Rules"): an update of a primary key conflicts with every concurrent write to the old key.
# Before one commit, row 1 moves to key 5 and is deleted, and an imported row 5 moves to key 1. A concurrent update of the old row lands on the imported one.
# Cause: an import (edit_rows, load_rows) does not log RowOrigin::Inserted as ReadTracker::record_insert does, so ReadLog::has_returned is true.
# CONTROL=1 uses INSERT instead of the import.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT)" "INSERT INTO issues VALUES (1, 'old', NULL)" a b
push_sql b "UPDATE issues SET owner = 'ada' WHERE title = 'old'"
run_command a sql "UPDATE issues SET id = 5; DELETE FROM issues"
printf 'id,title\n5,new\n' >issues.csv
if [ -n "${CONTROL:-}" ]; then run_command a sql "INSERT INTO issues VALUES (5, 'new', NULL)"; else run_command a import issues issues.csv; fi
commit_sql a "UPDATE issues SET id = 1"
assert_one_of "$(get_outcome a sync): $(query_rows a "SELECT * FROM issues")" "conflict: 1,new,"
