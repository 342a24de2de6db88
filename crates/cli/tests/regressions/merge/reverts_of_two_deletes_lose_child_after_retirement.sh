#!/usr/bin/env bash
# Promise (merging.md#undoing-commits, MRG-15): a revert retracts every write of its commit. Two clones delete one parent, and both revert.
# Both reverts succeed, but the child stays deleted if the first cascade had won against a retired edit.
# Cause: retract_repeated_cascades keeps the repeated delete while another delete is live, and the revert of that one does not retract it.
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
  delete_ids[$clone]=$(get_head_id $clone)
  run_command $clone sync --on-conflict ours
done
outcomes=
for clone in a c; do
  sync_clones $clone
  outcomes+="$(get_outcome $clone revert "${delete_ids[$clone]}") "
  sync_clones $clone
done
assert_one_of "$outcomes$(query_remote "SELECT count(*), (SELECT count(*) FROM comments) FROM issues")" "ok ok 1,1" "conflict ok 0,0"
