#!/usr/bin/env bash
# Restoring a child that a newer schema version moved to another parent lists the delete of its former parent as discarded.
# CONTROL=1 leaves out the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES ('a-1'), ('a-2'); INSERT INTO comments VALUES ('c-1', 'a-1')" a b
commit_sql b "DELETE FROM issues WHERE id = 'a-1'"
[ -n "${CONTROL:-}" ] || publish_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
commit_sql a "UPDATE comments SET issue = 'a-2'"
[ "$(deliver_commits b)" = ok ] || fail_setup "the late delete was not delivered"
require_discards a "comments c-1;issues a-1" sync --on-conflict ours
push_sql a "DELETE FROM issues WHERE id = 'a-1'"
assert_one_of "$(query_remote "SELECT issues.id, comments.id FROM issues LEFT JOIN comments ON issue = issues.id")" "a-2,c-1"
