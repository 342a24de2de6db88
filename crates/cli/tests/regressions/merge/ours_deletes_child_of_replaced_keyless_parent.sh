#!/usr/bin/env bash
# `ours` lists the other side's new child as discarded, if we have replaced its parent, which has no primary key, and have an
# unpushed delete of an earlier row with that UNIQUE value. CONTROL=1 leaves that delete out.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login))" "INSERT INTO users VALUES ('al', 'Alice')" a b
[ -n "${CONTROL:-}" ] || commit_sql b "DELETE FROM users"
push_sql a "REPLACE INTO users VALUES ('al', 'Albert')"
run_command b pull
push_sql a "INSERT INTO grants VALUES (1, 'al')"
commit_sql b "REPLACE INTO users VALUES ('al', 'Albert Smith')"
require_discards b "grants 1" sync --on-conflict ours
push_sql b "INSERT INTO grants VALUES (1, 'al')"
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users ON holder = login")" "Albert Smith"
