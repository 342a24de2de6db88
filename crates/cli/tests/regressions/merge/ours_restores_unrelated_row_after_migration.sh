#!/usr/bin/env bash
# Restoring a deleted row does not restore the other parent of its dependency, which a newer schema version deleted.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT);
  CREATE TABLE dependencies (issue TEXT REFERENCES issues ON DELETE CASCADE, blocker TEXT REFERENCES issues ON DELETE CASCADE,
    PRIMARY KEY (issue, blocker))" \
  "INSERT INTO issues VALUES ('a-1', 'old'), ('a-2', 'old'); INSERT INTO dependencies VALUES ('a-1', 'a-2')" a b
commit_sql b "UPDATE issues SET title = 'new' WHERE id = 'a-1'"
push_sql a "DELETE FROM issues WHERE id = 'a-1'"
[ -n "${CONTROL:-}" ] || publish_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
push_sql a "DELETE FROM issues WHERE id = 'a-2'"
assert_one_of "$(deliver_commits b --on-conflict ours): $(query_remote "SELECT * FROM issues")" "ok: a-1,new" "conflict: "
