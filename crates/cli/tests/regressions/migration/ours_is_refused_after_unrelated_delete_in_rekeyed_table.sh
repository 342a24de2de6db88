#!/usr/bin/env bash
# Promise (merging.md): with --ours, a row that the other side deleted returns. Its parent was only updated here.
# Cause: after a retirement the former key of a rekeyed parent is unknown, so any delete in its table counts.
# CONTROL=1 leaves out the delete of the unrelated user.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder INTEGER REFERENCES users ON DELETE CASCADE, role TEXT)" \
  "INSERT INTO users VALUES (1, 'al', 'Alice'), (2, 'bo', 'Bob'); INSERT INTO grants VALUES (1, 1, 'reader')" a b
commit_sql b "DELETE FROM grants; UPDATE users SET name = 'Ali' WHERE id = 1"
[ -n "${CONTROL:-}" ] || commit_sql b "DELETE FROM users WHERE id = 2"
publish_migration a "ALTER TABLE users REKEY id FROM (login)"
run_command b migrate
sync_clones b
run_command a remote retire-version 1 --force
commit_sql a "UPDATE grants SET role = 'admin'"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_remote "SELECT role FROM grants")" "ok: admin"
