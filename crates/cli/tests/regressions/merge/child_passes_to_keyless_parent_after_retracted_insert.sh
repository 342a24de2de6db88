#!/usr/bin/env bash
# A new child does not pass to a different row that takes its UNIQUE value in a table without a primary key, also if its
# parent's insert has lost a conflict (or, with HISTORY=revert, was reverted). CONTROL=1 gives the table a primary key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (${CONTROL:+name TEXT PRIMARY KEY, }$([ -n "${CONTROL:-}" ] || echo 'name TEXT,') login TEXT UNIQUE);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login))" "" a b c
push_sql a "INSERT INTO users VALUES ('Alice', 'al')"
sync_clones b
commit_sql b "INSERT INTO grants VALUES (1, 'al')"
if [ "${HISTORY:-}" = revert ]; then
  run_command a revert HEAD
  push_sql a "INSERT INTO users VALUES ('Albert', 'al')"
else
  commit_sql c "INSERT INTO users VALUES ('Albert', 'al')"
  run_command c sync --on-conflict ours
fi
assert_one_of "$(get_outcome b sync): $(query_rows b "SELECT name FROM grants JOIN users ON holder = login")" "conflict: Alice"
