#!/usr/bin/env bash
# Promise (merging.md#rules): MERGE LATEST takes the latest author's write, however a push is divided.
# Cause: resolve_interim_conflicts (43cce4c) writes the cell again in an automatic commit with the time of the sync. That write beats
# another clone's edit that is later than all of the user's, and no conflict or resolution is reported.
# CONTROL=1 has a backlog that fits in one request.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE MERGE LATEST); CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB)" \
  "INSERT INTO users VALUES (2, 'initial')" a b
push_sql a "INSERT INTO users VALUES (1, 'sam')"
commit_sql b "UPDATE users SET login = 'sam'"
for index in $(seq "$([ -n "${CONTROL:-}" ] && echo 1 || echo 24)"); do
  commit_sql b "INSERT INTO files VALUES ($index, randomblob(3000000))"
done
commit_sql b "UPDATE users SET login = 'earlier'"
commit_sql a "UPDATE users SET login = 'latest' WHERE id = 2"
try_command b sync
assert_one_of "$(get_outcome a sync): $(query_rows a "SELECT login FROM users WHERE id = 2")" "ok: latest"
