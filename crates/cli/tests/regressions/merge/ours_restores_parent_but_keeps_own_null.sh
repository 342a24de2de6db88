#!/usr/bin/env bash
# `ours` restores an issue and its owner, and the reference keeps its value. The delete of the owner needs a choice of its own.
# CONTROL=1 updates the comment instead of the vote, so the user returns one round earlier.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner INTEGER REFERENCES users ON DELETE SET NULL);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, body TEXT, issue INTEGER REFERENCES issues ON DELETE CASCADE, author INTEGER REFERENCES users ON DELETE CASCADE);
  CREATE TABLE votes (id INTEGER PRIMARY KEY, score INTEGER, comment INTEGER REFERENCES comments ON DELETE CASCADE, voter INTEGER REFERENCES users ON DELETE SET NULL)" \
  "INSERT INTO users VALUES (1), (2); INSERT INTO issues VALUES (1, NULL, 1); INSERT INTO comments VALUES (1, NULL, 1, 1); INSERT INTO votes VALUES (1, 0, 1, 2)" a b
commit_sql a "DELETE FROM issues"
push_sql a "DELETE FROM users WHERE id = 1"
update="UPDATE votes SET score = 1"
[ -z "${CONTROL:-}" ] || update="UPDATE comments SET body = 'new'"
commit_sql b "UPDATE issues SET title = 'new'; $update"
require_stop b "foreign_key issues 1;foreign_key comments 1" sync --on-conflict ours
run_command b resolve --ours
run_command b sync
assert_one_of "$(query_remote "SELECT owner, (SELECT count(*) FROM users) FROM issues")" "1,2"
