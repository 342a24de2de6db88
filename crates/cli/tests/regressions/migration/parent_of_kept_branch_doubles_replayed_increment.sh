#!/usr/bin/env bash
# No revision of the branch that an abort keeps has a replayed increment twice. Such a revision may be refused.
# CONTROL=1 uses the tip of the branch.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE totals (id INTEGER PRIMARY KEY, value INTEGER NOT NULL MERGE SUM)" "INSERT INTO totals VALUES (1, 0)" a
apply_migration a "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
commit_sql a "UPDATE totals SET value = value + 1"
commit_sql a "INSERT INTO notes VALUES (1)"
run_command a migrate abort
revision=aborted-migration-2~1; [ -z "${CONTROL:-}" ] || revision=aborted-migration-2
try_command a switch --create earlier $revision
assert_one_of "$(query_rows a "SELECT value FROM totals")" 1
