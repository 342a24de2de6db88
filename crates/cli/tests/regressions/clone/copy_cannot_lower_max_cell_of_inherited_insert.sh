#!/usr/bin/env bash
# A copy lowers a MERGE MAX cell of an inherited uncommitted insert, which the original has pushed with a further row. The update is delivered,
# at least with `--on-conflict ours`.
# Cause: not traced. CONTROL=1 commits the insert before the copy.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, level INTEGER MERGE MAX)" "INSERT INTO users VALUES (1, 5)" a
run_command a sql "INSERT INTO users VALUES (2, 5)"
[ -z "${CONTROL:-}" ] || run_command a commit -m edit
cp -a a copy
push_sql a "INSERT INTO users VALUES (3, 5)"
commit_sql copy "UPDATE users SET level = 2 WHERE id = 2"
assert_one_of "$(get_outcome copy sync --on-conflict ours): $(query_remote "SELECT level FROM users WHERE id = 2")" "ok: 2"
