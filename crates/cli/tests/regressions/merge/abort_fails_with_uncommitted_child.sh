#!/usr/bin/env bash
# A clone has an uncommitted child row when it applies a migration that copies the parent table. `migrate abort` returns to the
# previous version and keeps that row.
source "$(dirname "$0")/../common.sh"

create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues (id))" "INSERT INTO issues VALUES (1, 'one')"
run_command a sql "INSERT INTO comments VALUES (1, 1)" ${CONTROL:+--commit edit}
apply_migration a "CREATE TABLE titles (id INTEGER PRIMARY KEY, title TEXT); INSERT INTO titles SELECT id, title FROM issues"

assert_one_of "$(get_outcome a migrate abort): $(query_rows a "SELECT * FROM comments")" "ok: 1,1"
