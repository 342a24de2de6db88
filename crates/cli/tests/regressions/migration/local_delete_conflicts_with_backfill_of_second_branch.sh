#!/usr/bin/env bash
# A second branch migrates although a local row was deleted and the migration's backfill of that row reads synced rows in which the branches differ.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY); CREATE LOCAL TABLE notes (name TEXT PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a
run_command a sql "INSERT INTO notes VALUES ('done')"
run_command a branch feature
apply_migration a "ALTER TABLE notes ADD COLUMN issue_count INTEGER; UPDATE notes SET issue_count = (SELECT count(*) FROM issues)"
run_command a sql "DELETE FROM notes"
run_command a switch feature
[ -n "${CONTROL:-}" ] || commit_sql a "INSERT INTO issues VALUES (2)"
assert_one_of "$(get_outcome a migrate --from-branch main): $(query_rows a "SELECT count(*) FROM notes")" "ok: 0"
