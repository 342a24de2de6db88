#!/usr/bin/env bash
# Promise (merging.md#rules): concurrent writes to different columns merge, and none is lost silently.
# Cause: for a MERGE SUM column, resolve_interim_conflicts (43cce4c) writes the whole row in its automatic commit. That beats another
# clone's only edit of a MERGE LATEST cell which this clone never wrote. A cell without a rule gets a false conflict.
# CONTROL=1 has a backlog that fits in one request.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, stock INTEGER MERGE SUM CHECK (stock >= 0), title TEXT MERGE LATEST);
  CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB)" "INSERT INTO items VALUES (1, 10, 'old')" a b
push_sql a "UPDATE items SET stock = stock - 6"
commit_sql b "UPDATE items SET stock = stock - 7"
for index in $(seq "$([ -n "${CONTROL:-}" ] && echo 1 || echo 24)"); do commit_sql b "INSERT INTO files VALUES ($index, randomblob(3000000))"; done
commit_sql b "UPDATE items SET stock = stock + 100"
commit_sql a "UPDATE items SET title = 'new'"
try_command b sync
assert_one_of "$(get_outcome a sync): $(query_rows a "SELECT title FROM items")" "ok: new"
