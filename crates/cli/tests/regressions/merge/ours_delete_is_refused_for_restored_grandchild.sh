#!/usr/bin/env bash
# Our deletes win against the rows that another resolution has restored. The edit for which they returned needs a choice.
# CONTROL=1 keeps the voter.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner INTEGER REFERENCES users ON DELETE SET NULL);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, body TEXT, issue INTEGER REFERENCES issues ON DELETE CASCADE, author INTEGER REFERENCES users ON DELETE CASCADE);
  CREATE TABLE votes (id INTEGER PRIMARY KEY, score INTEGER, comment INTEGER REFERENCES comments ON DELETE CASCADE, voter INTEGER REFERENCES users ON DELETE SET NULL)" \
  "INSERT INTO users VALUES (1), (2); INSERT INTO issues VALUES (1, NULL, 1); INSERT INTO comments VALUES (1, NULL, 1, 1); INSERT INTO votes VALUES (1, 0, 1, 2)" a b
push_sql a "DELETE FROM issues"
commit_sql b "UPDATE comments SET body = 'new'"
run_command b sync --on-conflict ours
[ -n "${CONTROL:-}" ] || commit_sql a "DELETE FROM users WHERE id = 2"
commit_sql a "DELETE FROM users WHERE id = 1"
require_stop a "existence comments 1" sync --on-conflict ours
run_command a resolve --ours
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT count(*) FROM comments")" "ok: 0"
