#!/usr/bin/env bash
# Promise (docs/merging.md): the check reports a reference only if it leads to another row than its author meant.
# CONTROL=1 omits the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)" "" a b
commit_sql b "INSERT INTO issues VALUES (3, 'ours'); INSERT INTO comments VALUES (1, 3)"
[ -n "${CONTROL:-}" ] || publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
push_sql a "INSERT INTO issues VALUES (3, 'theirs')"
assert_one_of "$(deliver_commits b --on-conflict ours): $(query_remote "SELECT title FROM comments JOIN issues ON issue = issues.id")" "ok: ours"
