#!/usr/bin/env bash
# Promise (merging.md): a delete and a later insert of an equal row do not conflict with a new reference to it.
# Cause (248d18f2): has_parents looks for the reinserted issue at the old version, where it is deleted, so the comment is not restored.
# CONTROL=1 leaves out the migration.
. "$(dirname "$0")/../common.sh"
rows="INSERT INTO issues VALUES (1); INSERT INTO comments VALUES (1, 1)"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY); CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE);
  CREATE TABLE votes (id INTEGER PRIMARY KEY, comment INTEGER REFERENCES comments ON DELETE CASCADE)" "$rows" a b
push_sql a "INSERT INTO votes VALUES (1, 1)"
commit_sql b "DELETE FROM issues"
[ -n "${CONTROL:-}" ] || { publish_migration a "CREATE TABLE unrelated (id INTEGER)"; run_command b migrate; }
commit_sql b "$rows"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT count(*) FROM votes")" "ok: 1"
