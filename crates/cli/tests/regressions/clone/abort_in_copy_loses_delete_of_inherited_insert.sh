#!/usr/bin/env bash
# A copy's delete of an inherited uncommitted insert is delivered, also if the copy aborts a migration before it commits.
# The clone is copied before that migration, and after it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO users VALUES (1, 'Ann')" a
run_command a sql "INSERT INTO users VALUES (2, 'Bob'), (3, 'Cy')"
cp -a a before
cp -a a.migrations before.migrations
apply_migration before "UPDATE users SET name = upper(name)"
cp -a before after
run_command a commit -m edit
sync_clones a
run_command before sql "DELETE FROM users WHERE id = 2"
run_command after sql "DELETE FROM users WHERE id = 3"
for clone in before after; do
  run_command $clone migrate abort
  run_command $clone commit -m edit
  try_command $clone sync
done
assert_one_of "$(query_remote "SELECT name FROM users")" Ann
