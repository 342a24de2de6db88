#!/usr/bin/env bash
# Restoring a child that a newer schema version moved to another parent does not undo the delete of its former parent.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES ('a-1'), ('a-2'); INSERT INTO comments VALUES ('c-1', 'a-1')" a b
commit_sql b "DELETE FROM issues WHERE id = 'a-1'"
[ -n "${CONTROL:-}" ] || publish_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
commit_sql a "UPDATE comments SET issue = 'a-2'"
[ "$(deliver_commits b)" = ok ] || fail_setup "the late delete was not delivered"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_remote "SELECT id FROM issues")" "ok: a-2" "conflict: a-2"
