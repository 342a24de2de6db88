#!/usr/bin/env bash
# A value that `resolve --sql` assigns to a cell with a merge rule replaces the writes that the clone had, also behind an unrelated migration.
# CONTROL=1 leaves out the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, priority INTEGER MERGE MAX, views INTEGER NOT NULL MERGE SUM)" \
  "INSERT INTO issues VALUES (1, 'one', 0, 0)" a b
push_sql a "UPDATE issues SET title = 'theirs'"
commit_sql b "UPDATE issues SET title = 'ours'"
[ -n "${CONTROL:-}" ] || { publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"; run_command b migrate; }
commit_sql b "UPDATE issues SET priority = 50, views = views + 50"
require_stop b "cell issues 1"
try_command b resolve --sql "UPDATE issues SET title = 'both', priority = 7, views = 7"
# The second value is that of a merge that is still stopped.
assert_one_of "$(query_rows b "SELECT title, priority, views FROM issues")" both,7,7 ours,50,50
