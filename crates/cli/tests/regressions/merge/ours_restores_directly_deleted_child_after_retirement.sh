#!/usr/bin/env bash
# A child that a third clone deleted directly returns only by a user's choice, which lists its delete, also if the
# parent's cascade had met a retired edit. CONTROL=1 leaves the retirement out.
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
# The delete cannot win against the retired edit, so it is discarded and repeated.
if [ -z "${CONTROL:-}" ]; then
  require_stop a "existence comments 1" sync --on-conflict ours
  require_discards a "comments 1;issues 1" sync --on-conflict theirs
  commit_sql a "DELETE FROM issues"
fi
run_command a sync --on-conflict ours
push_sql c "DELETE FROM comments"
commit_sql b "UPDATE issues SET title = 'kept'"
require_stop b "existence issues 1" sync --on-conflict ours
require_discards b "comments 1;comments 1;issues 1" resolve --ours
commit_sql b "DELETE FROM comments"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT title, (SELECT count(*) FROM comments) FROM issues")" "ok: kept,0"
