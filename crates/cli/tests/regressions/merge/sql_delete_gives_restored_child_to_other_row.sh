#!/usr/bin/env bash
# If a delete in `resolve --sql` chooses a side, a child whose reference that choice restores does not pass to another row.
# CONTROL=1 chooses the side with `resolve --theirs`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login) ON UPDATE CASCADE ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, 'x', 'Al'), (2, 'y', 'Bo'); INSERT INTO grants VALUES (7, 'x')" a b
push_sql a "UPDATE users SET id = 3 WHERE name = 'Al'"
commit_sql b "UPDATE users SET login = iif(name = 'Al', 'y', 'x')"
require_stop b "existence users 1"
if [ -n "${CONTROL:-}" ]; then run_command b resolve --theirs; else try_command b resolve --sql "DELETE FROM users WHERE name = 'Al'"; fi
run_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users USING (login)")" Al ""
