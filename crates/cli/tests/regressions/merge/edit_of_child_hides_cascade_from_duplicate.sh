#!/usr/bin/env bash
# Promise (merging.md): resolve --sql is refused if it takes a duplicate UNIQUE value from one row, and its action changes a child of the other.
# CONTROL=1 leaves out the edit of the child.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE);
  CREATE TABLE notes (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login) ON UPDATE CASCADE, body TEXT)" "" a b
push_sql a "INSERT INTO users VALUES (1, 'sam'); INSERT INTO notes VALUES (1, 'sam', '')"
commit_sql b "INSERT INTO users VALUES (2, 'sam')"
edit="UPDATE notes SET body = 'reviewed' WHERE login = 'sam';"; [ -z "${CONTROL:-}" ] || edit=
try_command b sync || try_command b resolve --sql "$edit UPDATE users SET login = 'sam2' WHERE id = 2"
run_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT users.id FROM notes JOIN users USING (login)")" 1
