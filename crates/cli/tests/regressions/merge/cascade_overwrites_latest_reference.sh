#!/usr/bin/env bash
# The cascade of a key update does not silently overwrite a concurrent assignment of a MERGE LATEST reference.
# CONTROL=1 renames the user first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (name TEXT PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT MERGE LATEST REFERENCES users ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES ('ann'), ('bob'); INSERT INTO issues VALUES (1, 'ann')" a b
[ -z "${CONTROL:-}" ] || { push_sql a "UPDATE users SET name = 'anna' WHERE name = 'ann'"; sync_clones b; }
push_sql b "UPDATE issues SET owner = 'bob'"
[ -n "${CONTROL:-}" ] || commit_sql a "UPDATE users SET name = 'anna' WHERE name = 'ann'"
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT owner FROM issues")" "ok: bob" "conflict: bob"
