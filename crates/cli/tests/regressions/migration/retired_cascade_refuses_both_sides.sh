#!/usr/bin/env bash
# If `ours` cannot win against a cascading delete at a retired version, `theirs` then resolves the conflict.
# CONTROL=1 leaves out the retirement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, body TEXT)" \
  "INSERT INTO issues VALUES (1); INSERT INTO comments VALUES (1, 1, NULL)" a b
commit_sql b "DELETE FROM issues"
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
run_command b migrate
sync_clones a b
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1
commit_sql a "UPDATE comments SET body = 'edited'"
[ "$(get_outcome a sync --on-conflict ours)" != ok ] || exit 0
assert_one_of "$(get_outcome a resolve --theirs)" ok
