#!/usr/bin/env bash
# The delete of a row whose key an undeliverable commit has changed conflicts. It is not acknowledged while the row stays under its former key.
# CONTROL=1 updates the row instead.
. "$(dirname "$0")/../common.sh"
statement="DELETE FROM issues"
[ -z "${CONTROL:-}" ] || statement="UPDATE issues SET title = 'new'"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
commit_sql b "UPDATE issues SET id = 5"
publish_migration a "CREATE TABLE labels (name TEXT)"
run_command b migrate
commit_sql b "$statement"
run_command a remote retire-version 1 --force
[ "$(get_outcome b sync)" = schema_version ] || fail_setup "the first sync did not report the undeliverable commit"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM issues")" "conflict: 1,old"
