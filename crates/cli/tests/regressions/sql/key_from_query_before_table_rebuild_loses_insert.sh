#!/usr/bin/env bash
# Two equal rows do not become one if a migration has rebuilt their table since a query computed their key.
# CONTROL=1 migrates before the query.
. "$(dirname "$0")/../common.sh"
columns="(id INTEGER PRIMARY KEY, amount INTEGER)"
create_database "CREATE TABLE ledger $columns" "INSERT INTO ledger VALUES (1, 100)" a b
publish_migration a "CREATE TABLE copy $columns; INSERT INTO copy SELECT * FROM ledger; DROP TABLE ledger; ALTER TABLE copy RENAME TO ledger"
[ -z "${CONTROL:-}" ] || run_command b migrate
for clone in a b; do
  key=$(query_rows $clone "SELECT max(id) + 1 FROM ledger")
  run_command $clone migrate
  commit_sql $clone "INSERT INTO ledger VALUES ($key, -10)"
done
sync_clones a
assert_one_of "$(get_outcome b sync)" conflict
