#!/usr/bin/env bash
# Two clones insert an identical row. If only later updates of `owner` conflict, `theirs` keeps our updates of its other cells.
. "$(dirname "$0")/../common.sh"
insert="INSERT INTO issues VALUES ('build-42', NULL, NULL, 0)"
# In the control the row is inserted once, before the clones diverge.
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, owner TEXT, state TEXT MERGE LATEST, views INTEGER NOT NULL MERGE SUM)" \
  "${CONTROL:+$insert}" a b
[ -n "${CONTROL:-}" ] || { commit_sql a "$insert"; commit_sql b "$insert"; }
push_sql a "UPDATE issues SET owner = 'a'"
commit_sql b "UPDATE issues SET state = 'closed', views = views + 4"
commit_sql b "UPDATE issues SET owner = 'b'"
outcome=$(get_outcome b sync --on-conflict theirs)
assert_one_of "$outcome: $(query_remote "SELECT owner, state, views FROM issues")" "ok: a,closed,4"
