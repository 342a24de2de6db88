#!/usr/bin/env bash
# A child of a row that an undeliverable commit gave its key conflicts. It does not pass to the row that still has that key on the remote.
# CONTROL=1 gives the new row an unused key.
. "$(dirname "$0")/../common.sh"
key=1
[ -z "${CONTROL:-}" ] || key=2
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues)" "INSERT INTO issues VALUES (1, 'old')" a b
commit_sql b "DELETE FROM issues; INSERT INTO issues VALUES ($key, 'new')"
publish_migration a "CREATE TABLE labels (name TEXT)"
run_command b migrate
commit_sql b "INSERT INTO comments VALUES (7, $key)"
run_command a remote retire-version 1 --force
[ "$(get_outcome b sync)" = schema_version ] || fail_setup "the first sync did not report the undeliverable commit"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT title FROM comments JOIN issues ON issue = issues.id")" "conflict: "
run_command b sync --on-conflict theirs
push_sql b "INSERT INTO comments VALUES (8, 1)"
assert_one_of "$(query_remote "SELECT comments.id, title FROM comments JOIN issues ON issue = issues.id")" 8,old
