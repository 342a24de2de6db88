#!/usr/bin/env bash
# ours applies ON UPDATE CASCADE and ON DELETE SET DEFAULT to the children that the other side has inserted.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT DEFAULT 'nobody' REFERENCES users ON UPDATE CASCADE ON DELETE SET DEFAULT)" \
  "INSERT INTO users VALUES ('nobody', NULL), ('ada', 'Ada'), ('bob', 'Bob')" a b
push_sql a "INSERT INTO issues VALUES (1, 'ada'), (2, 'bob')"
[ -z "${CONTROL:-}" ] || sync_clones b
commit_sql b "UPDATE users SET id = 'lovelace' WHERE id = 'ada'; DELETE FROM users WHERE id = 'bob'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT * FROM issues")" "ok: 1,lovelace;2,nobody"
