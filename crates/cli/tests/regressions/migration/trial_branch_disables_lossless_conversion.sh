#!/usr/bin/env bash
# The switch of main fails for text that a type change would shorten, also if another remote branch has already taken the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE addresses (id INTEGER PRIMARY KEY, postal_code TEXT)" "INSERT INTO addresses VALUES (1, '12345')" a b
write_migration a "ALTER TABLE addresses ALTER postal_code TYPE INTEGER"
if [ -z "${CONTROL:-}" ]; then
  run_command a switch -c trial
  run_command a push
  run_command a migrate --from a.migrations
  run_command a push --upgrade
  run_command a switch main
fi
run_command a migrate --from a.migrations
push_sql b "INSERT INTO addresses VALUES (2, '01234')"
try_command a push --upgrade
assert_one_of "$(query_remote "SELECT postal_code FROM addresses WHERE id = 2")" 01234
