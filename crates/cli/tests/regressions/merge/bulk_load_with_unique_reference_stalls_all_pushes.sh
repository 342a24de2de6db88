#!/usr/bin/env bash
# A bulk load of parents and children with a reference to a UNIQUE column does not stall other
# databases if it is concurrent with an unrelated commit. CONTROL=1 pulls that commit first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE); CREATE TABLE events (id INTEGER PRIMARY KEY);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author TEXT REFERENCES users (login))" "" a b
push_sql a "INSERT INTO events VALUES (1)"
[ -z "${CONTROL:-}" ] || sync_clones b
commit_sql b "$(render_series 200000) INSERT INTO users SELECT i, 'u' || i FROM series; INSERT INTO posts SELECT id, login FROM users"
assert_prepared_push long 1000 run_command b sync
