#!/usr/bin/env bash
# An abort replays no write to a key that a skipped bulk write has swapped.
# CONTROL=1 changes 100 rows instead of 12,000.
. "$(dirname "$0")/../common.sh"
row_count=12000
[ -z "${CONTROL:-}" ] || row_count=100
create_local_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, role TEXT)" \
  "$(render_series $row_count) INSERT INTO users SELECT i, 'user ' || i, 'guest' FROM series"
apply_migration a "ALTER TABLE users ADD COLUMN team TEXT"
commit_sql a "UPDATE users SET team = 'core'; UPDATE users SET id = 3 - id WHERE id < 3"
commit_sql a "UPDATE users SET role = 'admin' WHERE name = 'user 1'"
try_command a migrate abort || fail_setup "migrate abort failed"
assert_one_of "$(query_rows a "SELECT name FROM users WHERE role = 'admin'")" "" "user 1"
