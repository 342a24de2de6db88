#!/usr/bin/env bash
# A late update of a reference conflicts with a newer delete of its row, also if a later migration rekeys the parent table.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES ('a-1', 'first'), ('a-2', 'second'), ('a-3', 'third'); INSERT INTO comments VALUES ('c-1', 'a-1')" a b
commit_sql b "UPDATE comments SET issue = 'a-3'; DELETE FROM issues WHERE id = 'a-2'"
push_sql a "UPDATE comments SET issue = 'a-2'"
publish_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
push_sql a "DELETE FROM comments"
[ -n "${CONTROL:-}" ] || publish_migration a "ALTER TABLE issues REKEY id FROM (title)"
assert_one_of "$(deliver_commits b): $(query_rows b "SELECT id FROM comments")" "conflict: c-1"
