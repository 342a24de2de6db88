#!/usr/bin/env bash
# An uncommitted child of a losing insert is not attached to the different row that the other side inserted with that key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues)" "INSERT INTO issues VALUES ('a-1', 'old')" a b
push_sql a "INSERT INTO issues VALUES ('a-2', 'theirs')"
commit_sql b "INSERT INTO issues VALUES ('a-2', 'ours')"
run_command b sql "INSERT INTO comments VALUES ('c-1', 'a-2')"
[ -z "${CONTROL:-}" ] || run_command b commit -m comment
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_rows b "SELECT title, comments.id FROM issues JOIN comments ON issue = issues.id")" \
  "ok: " "conflict: ours,c-1"
