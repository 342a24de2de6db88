#!/usr/bin/env bash
# Without a primary key, a child passes to a concurrent insert of an equal row if the insert of its parent loses.
# That also holds if the parent became equal by an update. CONTROL=1 leaves out the update.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login))" "" a b c
if [ -n "${CONTROL:-}" ]; then
  push_sql a "INSERT INTO users VALUES ('al', 'Alice')"
else
  push_sql a "INSERT INTO users VALUES ('al', 'Alcie')"
  push_sql a "UPDATE users SET name = 'Alice'"
fi
sync_clones b
commit_sql b "INSERT INTO grants VALUES (1, 'al')"
commit_sql c "INSERT INTO users VALUES ('al', 'Alice')"
run_command c sync --on-conflict ours
assert_one_of "$(get_outcome b sync): $(query_rows b "SELECT name FROM grants JOIN users ON holder = login")" "ok: Alice"
