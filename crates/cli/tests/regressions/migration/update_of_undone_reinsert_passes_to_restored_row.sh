#!/usr/bin/env bash
# An update of a reinserted row does not change the original row when a late write restores that across a REKEY.
# CONTROL=1 publishes an unrelated migration.
. "$(dirname "$0")/../common.sh"
migration="ALTER TABLE issues REKEY uid FROM (id)"
[ -z "${CONTROL:-}" ] || migration="CREATE TABLE labels (id INTEGER PRIMARY KEY)"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, views INTEGER NOT NULL MERGE SUM)" \
  "INSERT INTO issues VALUES (1, 'old', 10)" a b
commit_sql b "UPDATE issues SET views = views + 1"
push_sql a "DELETE FROM issues"
push_sql a "INSERT INTO issues VALUES (1, 'new', 200)"
publish_migration a "$migration"
push_sql a "UPDATE issues SET views = views + 500"
run_command b migrate
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT title, views FROM issues")" "ok: old,11"
