#!/usr/bin/env bash
# The merge of work whose migration has got another number is refused if another migration has rewritten its table, also if its own migration renames that table.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, price INTEGER)" "INSERT INTO items VALUES (1, 5)" a b
table=products migration="ALTER TABLE items ADD COLUMN label TEXT; ALTER TABLE items RENAME TO products"
[ -z "${CONTROL:-}" ] || table=items migration=${migration%;*}
apply_migration a "$migration"
commit_sql a "INSERT INTO $table VALUES (2, 7, 'seven dollars')"
cp -r a.migrations b.migrations && rm b.migrations/0002*
publish_migration b "UPDATE items SET price = price * 100"
publish_migration b "$migration"
run_command a migrate abort
run_command a sync --migrate
try_command a merge aborted-migration-2
sync_clones a
assert_one_of "$(query_remote "SELECT price FROM $table")" 500 "500;700"
