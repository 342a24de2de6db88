#!/usr/bin/env bash
# One commit deletes issue 1 and reinserts it unchanged, which removes its comment, and deletes issue 2. When the delete of issue 2 loses,
# only issue 2 and its comment return.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id INTEGER REFERENCES issues (id) ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES (1, 'one'), (2, 'two'); INSERT INTO comments VALUES ('c1', 1), ('c2', 2)" a b
reinsert="DELETE FROM issues WHERE id = 1; INSERT INTO issues VALUES (1, 'one')"
# In the control the reinsertion is a commit of its own.
[ -z "${CONTROL:-}" ] || { commit_sql a "$reinsert"; reinsert="SELECT 1"; }
push_sql a "$reinsert; DELETE FROM issues WHERE id = 2"
commit_sql b "UPDATE issues SET title = 'edited' WHERE id = 2"
outcome=$(get_outcome b sync --on-conflict ours)
assert_one_of "$outcome: $(query_remote "SELECT id FROM comments ORDER BY id")" "ok: c2"
