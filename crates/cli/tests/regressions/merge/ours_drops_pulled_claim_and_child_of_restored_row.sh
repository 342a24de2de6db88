#!/usr/bin/env bash
# Promise (merging.md#resolving): a resolution that restores a row also restores "the children that the winning side has", and an update
# that lost to the delete returns "if the winning side has it". Clone b shows the claim and its event until its `sync --on-conflict ours`.
# Cause: Sides::find_side counts a commit as common only if a pending commit descends from it. One that `pull` or `migrate` brought
# after the last local commit counts as the loser's own, and Sides::list_writes omits own retracted writes.
# CONTROL=1 makes an unrelated commit after the pull.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, owner TEXT); CREATE TABLE unrelated (id INTEGER);
  CREATE TABLE events (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues ON DELETE CASCADE)" "INSERT INTO issues VALUES ('1', 'old', NULL)" a b c
commit_sql a "DELETE FROM issues"
run_command c sql "UPDATE issues SET owner = 'c' WHERE owner IS NULL; INSERT INTO events VALUES ('claimed', '1')" --commit claim --push
commit_sql b "UPDATE issues SET title = 'new'"
run_command b pull
[ -z "${CONTROL:-}" ] || commit_sql b "INSERT INTO unrelated VALUES (1)"
run_command a sync --on-conflict ours
run_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT title, owner, (SELECT count(*) FROM events) FROM issues")" "new,c,1"
