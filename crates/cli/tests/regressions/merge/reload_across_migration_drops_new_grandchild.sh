#!/usr/bin/env bash
# A delete and a later insert of equal rows win against a new grandchild by listing it, and the reloaded rows stay.
# CONTROL=1 leaves out the migration.
. "$(dirname "$0")/../common.sh"
rows="INSERT INTO issues VALUES (1); INSERT INTO comments VALUES (1, 1)"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY); CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE);
  CREATE TABLE votes (id INTEGER PRIMARY KEY, comment INTEGER REFERENCES comments ON DELETE CASCADE)" "$rows" a b
push_sql a "INSERT INTO votes VALUES (1, 1)"
commit_sql b "DELETE FROM issues"
[ -n "${CONTROL:-}" ] || { publish_migration a "CREATE TABLE unrelated (id INTEGER)"; run_command b migrate; }
commit_sql b "$rows"
require_discards b "votes 1" sync --on-conflict ours
push_sql b "INSERT INTO votes VALUES (1, 1)"
assert_one_of "$(query_remote "SELECT count(*) FROM votes JOIN comments ON comment = comments.id JOIN issues ON issue = issues.id")" 1
