#!/usr/bin/env bash
# The switch of main fails if its rows make a local statement fail, also if another remote branch has already taken the migration.
# Otherwise every clone must still be able to migrate.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'first')" a b
write_migration a "CREATE LOCAL TABLE seen (id INTEGER PRIMARY KEY, title TEXT NOT NULL); INSERT INTO seen SELECT id, title FROM issues"
if [ -z "${CONTROL:-}" ]; then
  run_command a switch -c trial
  run_command a push
  run_command a migrate --from a.migrations
  run_command a push --upgrade
  run_command a switch main
fi
run_command a migrate --from a.migrations
push_sql b "INSERT INTO issues VALUES (2, NULL)"
try_command a push --upgrade
assert_one_of "$(get_outcome b sync --migrate)" ok
