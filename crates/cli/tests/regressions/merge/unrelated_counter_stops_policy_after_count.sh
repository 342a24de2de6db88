#!/usr/bin/env bash
# Promise (docs/merging.md): `undone` is reported if a migration had counted the deleted row in a MERGE SUM column.
# CONTROL=1 leaves the counter unchanged.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, views INTEGER NOT NULL MERGE SUM);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES (1, 0), (2, 0)" a b
commit_sql b "INSERT INTO comments VALUES (5, 1)"
push_sql a "DELETE FROM issues WHERE id = 1"
publish_migration a "ALTER TABLE issues ADD COLUMN last_comment INTEGER;
  UPDATE issues SET last_comment = (SELECT max(id) FROM comments WHERE issue = issues.id)"
run_command b migrate
commit_sql b "DELETE FROM comments"
[ -n "${CONTROL:-}" ] || commit_sql b "UPDATE issues SET views = views + 1 WHERE id = 2"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_rows b "SELECT id FROM issues")" "ok: 2"
