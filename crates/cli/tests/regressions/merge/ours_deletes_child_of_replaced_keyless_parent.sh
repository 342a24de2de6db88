#!/usr/bin/env bash
# A new child merges with a REPLACE of its parent without a primary key, also if the replacing clone has an unpushed
# delete of an earlier row with that UNIQUE value. CONTROL=1 leaves that delete out.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login))" "INSERT INTO users VALUES ('al', 'Alice')" a b
[ -n "${CONTROL:-}" ] || commit_sql b "DELETE FROM users"
push_sql a "REPLACE INTO users VALUES ('al', 'Albert')"
run_command b pull
push_sql a "INSERT INTO grants VALUES (1, 'al')"
commit_sql b "REPLACE INTO users VALUES ('al', 'Albert Smith')"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT name FROM grants JOIN users ON holder = login")" "ok: Albert Smith"
