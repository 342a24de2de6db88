#!/usr/bin/env bash
# Our delete wins against a late SET NULL, also if its commit gave a child another parent.
# CONTROL=1 leaves out the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, body TEXT)" \
  "INSERT INTO users VALUES (1); INSERT INTO issues VALUES (1, 1), (2, NULL); INSERT INTO comments VALUES (1, 1, 'text')" a b
commit_sql b "DELETE FROM users"
[ -n "${CONTROL:-}" ] || publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
commit_sql a "UPDATE comments SET issue = 2; DELETE FROM issues WHERE id = 1"
run_command b migrate
run_command b sync
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_remote "SELECT issue FROM comments")" "ok: 2"
