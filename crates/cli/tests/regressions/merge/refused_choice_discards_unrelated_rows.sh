#!/usr/bin/env bash
# `resolve --ours` is refused, and the user follows its hint with `resolve --theirs`. The rows that another clone has pushed, which
# no conflict names, remain.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues (id))" "INSERT INTO issues VALUES (1)" a b
commit_sql b "DELETE FROM issues WHERE id = 1"
publish_migration a "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
run_command a remote retire-version 1 --force
[ "$(deliver_commits b)" = schema_version ] || fail_setup "sync did not report the undeliverable commit"
sync_clones b
run_command a remote retire-version 2 --force
push_sql a "INSERT INTO issues VALUES (7); INSERT INTO comments VALUES (7, 7)"
commit_sql b "INSERT INTO comments VALUES (1, 1)"

if [ "$(get_outcome b sync)" = conflict ]; then
  { [ -z "${CONTROL:-}" ] && try_command b resolve --ours; } || try_command b resolve --theirs
fi
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT issues.id FROM issues JOIN comments ON issue_id = issues.id WHERE issue_id = 7")" "ok: 7"
