#!/usr/bin/env bash
# `migrate abort` replays an assignment with its value or skips it, also if the column has MERGE SUM before the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INTEGER NOT NULL DEFAULT 0 $([ -n "${CONTROL:-}" ] || echo MERGE SUM))" "INSERT INTO stock VALUES (1, 0)" a
apply_migration a "ALTER TABLE stock ADD COLUMN counted_by TEXT; $([ -n "${CONTROL:-}" ] || echo ALTER TABLE stock ALTER quantity DROP MERGE)"
commit_sql a "UPDATE stock SET quantity = 10, counted_by = 'ada'"
commit_sql a "UPDATE stock SET quantity = 7"
run_command a migrate abort
sync_clones a
assert_one_of "$(query_remote "SELECT quantity FROM stock")" 7 0
