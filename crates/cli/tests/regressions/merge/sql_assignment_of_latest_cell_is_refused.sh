#!/usr/bin/env bash
# `resolve --sql` assigns a MERGE LATEST cell that a newer schema version has written earlier. The assignment is the latest write, so it
# is accepted and stands.
# CONTROL=1 leaves out the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, editor TEXT MERGE LATEST)" "INSERT INTO issues VALUES (1, 'one', NULL)" a b
push_sql a "UPDATE issues SET title = 'theirs'"
commit_sql b "UPDATE issues SET title = 'ours'"
[ -n "${CONTROL:-}" ] || { publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"; run_command b migrate; }
push_sql a "UPDATE issues SET editor = 'ann'"
require_stop b "cell issues 1"
assert_one_of "$(get_outcome b resolve --sql "UPDATE issues SET title = 'both', editor = 'bob'"): $(query_rows b "SELECT title, editor FROM issues")" "ok: both,bob"
