#!/usr/bin/env bash
# `resolve --sql` that deletes one of two rows with a UNIQUE value does not delete the other row's child.
# CONTROL=1 chooses a side instead.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE);
  CREATE TABLE notes (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login) ON DELETE CASCADE)" "" a b
push_sql a "INSERT INTO users VALUES (1, 'sam'); INSERT INTO notes VALUES (1, 'sam')"
commit_sql b "INSERT INTO users VALUES (2, 'sam'); INSERT INTO notes VALUES (2, 'sam')"
try_command b sync || [ -n "${CONTROL:-}" ] || try_command b resolve --sql "DELETE FROM users WHERE id = 2"
run_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT * FROM notes")" "1,sam"
