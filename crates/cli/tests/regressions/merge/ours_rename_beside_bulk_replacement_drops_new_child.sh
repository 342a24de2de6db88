#!/usr/bin/env bash
# `ours` lists the other side's new child as discarded, if we have renamed its parent in a commit that gives other rows new values.
# CONTROL=1 reloads 100 other rows instead of 12,000.
. "$(dirname "$0")/../common.sh"
series=$(render_series $((12000 - ${CONTROL:-0} * 11900)))
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, score INTEGER MERGE MAX);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login) ON UPDATE CASCADE ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (0, 'al', 0); $series INSERT INTO users SELECT i, 'user' || i, 0 FROM series" a b
push_sql a "INSERT INTO grants VALUES (1, 'al')"
commit_sql b "DELETE FROM users WHERE id > 0; $series INSERT INTO users SELECT i, 'new' || i, 1 FROM series; UPDATE users SET login = 'alice' WHERE id = 0"
require_discards b "grants 1" sync --on-conflict ours
push_sql b "INSERT INTO grants SELECT 1, login FROM users WHERE id = 0"
assert_one_of "$(query_remote "SELECT login FROM grants")" alice
