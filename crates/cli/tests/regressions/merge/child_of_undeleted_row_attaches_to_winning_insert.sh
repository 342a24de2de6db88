#!/usr/bin/env bash
# A child of a row that a revert restored does not pass to a different row that wins its key. It is discarded with its parent.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES (1, 'original')" a b
push_sql a "DELETE FROM issues"
run_command b sync
if [ -n "${CONTROL:-}" ]; then commit_sql a "INSERT INTO issues VALUES (1, 'original')"; else run_command a revert HEAD; fi
push_sql a "INSERT INTO comments VALUES (1, 1)"
commit_sql b "INSERT INTO issues VALUES (1, 'unrelated')"
require_discards b "comments 1${CONTROL:+;issues 1}" sync --on-conflict ours
assert_one_of "$(query_remote "SELECT title, (SELECT count(*) FROM comments) FROM issues")" unrelated,0
