#!/usr/bin/env bash
# Two clones delete one parent, and both revert. The child returns with it, also if the cascades had met a retired edit.
# CONTROL=1 leaves the retirement out.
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
declare -A delete_ids
for clone in a c; do
  commit_sql $clone "DELETE FROM issues"
  # The delete cannot win against the retired edit, so it is discarded and repeated.
  if [ -z "${CONTROL:-}" ]; then
    require_stop $clone "existence comments 1" sync --on-conflict ours
    require_discards $clone "comments 1;issues 1" sync --on-conflict theirs
    commit_sql $clone "DELETE FROM issues"
  fi
  delete_ids[$clone]=$(get_head_id $clone)
done
run_command a sync --on-conflict ours
run_command c sync --on-conflict ours
outcomes=
for clone in a c; do
  sync_clones $clone
  outcomes+="$(get_outcome $clone revert "${delete_ids[$clone]}") "
  sync_clones $clone
done
assert_one_of "$outcomes$(query_remote "SELECT count(*), (SELECT count(*) FROM comments) FROM issues")" "ok ok 1,1"
