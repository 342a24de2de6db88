#!/usr/bin/env bash
# `ours` lists the other side's new children as discarded, if we have renamed or deleted their parents.
# CONTROL=1 pulls the children first, so that the foreign key actions apply to them.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT DEFAULT 'nobody' REFERENCES users ON UPDATE CASCADE ON DELETE SET DEFAULT)" \
  "INSERT INTO users VALUES ('nobody', NULL), ('ada', 'Ada'), ('bob', 'Bob')" a b
push_sql a "INSERT INTO issues VALUES (1, 'ada'), (2, 'bob')"
[ -z "${CONTROL:-}" ] || sync_clones b
commit_sql b "UPDATE users SET id = 'lovelace' WHERE id = 'ada'; DELETE FROM users WHERE id = 'bob'"
require_discards b "$([ -n "${CONTROL:-}" ] || echo "issues 1;issues 2")" sync --on-conflict ours
[ -n "${CONTROL:-}" ] || push_sql b "INSERT INTO issues VALUES (1, 'lovelace'); INSERT INTO issues (id) VALUES (2)"
assert_one_of "$(query_remote "SELECT * FROM issues")" "1,lovelace;2,nobody"
