#!/usr/bin/env bash
# Undoing a delete undoes its ON DELETE SET DEFAULT action, but not an assignment of another value in the same commit.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id TEXT PRIMARY KEY, owner TEXT DEFAULT 'nobody' REFERENCES users ON DELETE SET DEFAULT)" \
  "INSERT INTO users (id) VALUES ('nobody'), ('ada'), ('bob'); INSERT INTO issues VALUES ('a-1', 'ada'), ('a-2', 'ada')" a b
run_command a sql "UPDATE issues SET owner = 'bob' WHERE id = 'a-1'"
[ -z "${CONTROL:-}" ] || run_command a commit -m reassign
push_sql a "DELETE FROM users WHERE id = 'ada'"
commit_sql b "UPDATE users SET name = 'Ada' WHERE id = 'ada'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT * FROM issues")" \
  "ok: a-1,bob;a-2,ada" "conflict: a-1,bob;a-2,nobody"
