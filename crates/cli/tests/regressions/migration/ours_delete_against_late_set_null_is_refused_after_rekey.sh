#!/usr/bin/env bash
# Our delete wins against a late SET NULL, also if a migration has rekeyed the children of the deleted row.
# CONTROL=1 uses an unrelated migration instead of the rekey.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, body TEXT)" \
  "INSERT INTO users VALUES (1); INSERT INTO issues VALUES (1, 1); INSERT INTO comments VALUES (1, 1, 'text')" a b
commit_sql b "DELETE FROM users"
migration="ALTER TABLE comments REKEY id FROM (body)"
[ -z "${CONTROL:-}" ] || migration="CREATE TABLE labels (id INTEGER PRIMARY KEY)"
publish_migration a "$migration"
commit_sql a "DELETE FROM issues"
run_command b migrate
run_command b sync
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_remote "SELECT count(*) FROM issues")" "ok: 0"
