#!/usr/bin/env bash
# A child that refers to a UNIQUE value stays when the update of its parent's primary key loses.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, slug TEXT UNIQUE, title TEXT);
  CREATE TABLE links (id INTEGER PRIMARY KEY, slug TEXT REFERENCES issues (slug))" "INSERT INTO issues VALUES (1, 'one', NULL)" a b
push_sql a "UPDATE issues SET title = 'edited'"
[ -n "${CONTROL:-}" ] || commit_sql b "UPDATE issues SET id = 2"
commit_sql b "INSERT INTO links VALUES (1, 'one')"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT * FROM links")" "ok: 1,one"
