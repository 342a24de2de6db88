#!/usr/bin/env bash
# A child that a third clone deleted directly stays deleted when the delete of its parent loses, also if the
# parent's cascade had won against a retired edit. CONTROL=1 leaves the retirement out.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, body TEXT)" \
  "INSERT INTO issues VALUES (1, 'old'); INSERT INTO comments VALUES (1, 1, 'old')" a b c
commit_sql b "UPDATE comments SET body = 'edited'"
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
run_command b migrate
run_command c migrate
sync_clones a c b
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1
commit_sql a "DELETE FROM issues"
run_command a sync --on-conflict ours
push_sql c "DELETE FROM comments"
commit_sql b "UPDATE issues SET title = 'kept'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT title, (SELECT count(*) FROM comments) FROM issues")" "ok: kept,0"
