#!/usr/bin/env bash
# Promise (docs/merging.md): `ours` keeps the new child of a row that we renamed, if ON UPDATE CASCADE gives it a valid reference.
# CONTROL=1 reloads 5,000 other rows instead of 12,000.
. "$(dirname "$0")/../common.sh"
series=$(render_series $((12000 - ${CONTROL:-0} * 7000)))
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, score INTEGER MERGE MAX);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login) ON UPDATE CASCADE ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (0, 'al', 0); $series INSERT INTO users SELECT i, 'user' || i, 0 FROM series" a b
push_sql a "INSERT INTO grants VALUES (1, 'al')"
commit_sql b "DELETE FROM users WHERE id > 0; $series INSERT INTO users SELECT i, 'user' || i, 1 FROM series; UPDATE users SET login = 'alice' WHERE id = 0"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT login FROM grants")" "ok: alice" "conflict: al"
