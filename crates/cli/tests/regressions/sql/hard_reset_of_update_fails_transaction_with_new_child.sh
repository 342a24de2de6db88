#!/usr/bin/env bash
# Promise (postgresql.md): a new child conflicts with a plain update of its parent only after more than 32 deletes.
# Cause: reset_branch records unknown deletes for each changed table, even if it discards only updates.
# CONTROL=1 undoes the update with UPDATE.
. "$(dirname "$0")/../common.sh"
require_programs psql
create_local_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, user_id INTEGER REFERENCES users)" "INSERT INTO users VALUES (1, 'Ann')"
run_command a sql "UPDATE users SET name = 'Anne'"
start_serve a
undo="reset --hard"; [ -z "${CONTROL:-}" ] || undo="sql \"UPDATE users SET name = 'Ann'\""
psql -qX <<SQL
BEGIN;
INSERT INTO grants VALUES (1, 1);
\! "$binary" -C a $undo
COMMIT;
SQL
assert_one_of "$(query_rows a "SELECT count(*) FROM grants")" 1
