#!/usr/bin/env bash
# Reverting a key update does not bring back a row that a later commit deleted.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues ON UPDATE CASCADE ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES ('a-1', 'one'); INSERT INTO comments VALUES ('c-1', 'a-1')" a b
if [ -z "${CONTROL:-}" ]; then push_sql a "UPDATE issues SET id = 'b-1'"; else push_sql a "UPDATE issues SET title = 'new'"; fi
commit_id=$(get_head_id a)
sync_clones b
push_sql b "DELETE FROM issues"
sync_clones a
outcome=$(get_outcome a revert "$commit_id")
sync_clones a
assert_one_of "$outcome: $(query_remote "SELECT issues.id, comments.id FROM issues LEFT JOIN comments ON issue = issues.id")" "ok: " "conflict: "
