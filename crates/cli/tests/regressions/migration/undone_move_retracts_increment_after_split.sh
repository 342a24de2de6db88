#!/usr/bin/env bash
# A choice that undoes the late move of a parent keeps an increment that follows a table split.
# CONTROL=1 copies no rows in that migration.
. "$(dirname "$0")/../common.sh"
copy="INSERT INTO notes SELECT id FROM issues"
[ -z "${CONTROL:-}" ] || copy=
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, views INTEGER NOT NULL MERGE SUM);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue TEXT REFERENCES issues)" "INSERT INTO issues VALUES ('a', 'old', 0)" a b
commit_sql b "UPDATE issues SET title = 'new'"
publish_migration a "CREATE TABLE notes (id TEXT PRIMARY KEY); $copy"
run_command b migrate
commit_sql b "UPDATE issues SET views = views + 1"
publish_migration a "ALTER TABLE issues REKEY id FROM (title)"
commit_sql a "INSERT INTO comments SELECT 1, id FROM issues"
run_command b migrate
run_command b sync
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_remote "SELECT title, views FROM issues")" "ok: old,1"
