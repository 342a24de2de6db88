#!/usr/bin/env bash
# Promise (docs/command-line.md): a script runs as one transaction, and `--json` prints one object, also on failure.
# A script that reads a column, drops it and then updates the row panics with "the table has the column" (exit status 101).
# Cause: OpenTransaction::change_workspace keeps rows.read_set across DDL, so ReadTracker::record_write passes the dropped column's ID to has_changed_cells.
# CONTROL=1 runs the last statement in a command of its own.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, name TEXT, title TEXT)" "INSERT INTO issues VALUES (1, 'a', NULL)"
first_sql="UPDATE issues SET title = name; ALTER TABLE issues DROP COLUMN name;"
[ -z "${CONTROL:-}" ] || { run_command a sql "$first_sql"; first_sql=; }
assert_one_of "$(get_outcome a sql "$first_sql UPDATE issues SET title = upper(title)"): $(query_rows a "SELECT * FROM issues")" "ok: 1,A"
