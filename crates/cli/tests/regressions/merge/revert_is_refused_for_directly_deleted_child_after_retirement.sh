#!/usr/bin/env bash
# A revert of the delete of a parent does not restore a child that a third clone has deleted directly. That clone lacked a
# retired edit of the child, so the revert is refused, and a statement restores the parent. CONTROL=1 leaves the retirement out.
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
delete_id=$(get_head_id a)
run_command a sync --on-conflict ours
push_sql c "DELETE FROM comments"
sync_clones a
outcome=$(get_outcome a revert "$delete_id")
[ "$outcome" = ok ] || push_sql a "INSERT INTO issues VALUES (1, 'old')"
assert_one_of "$outcome: $(query_rows a "SELECT title, (SELECT count(*) FROM comments) FROM issues")" "$([ -n "${CONTROL:-}" ] && echo ok || echo conflict): old,0"
