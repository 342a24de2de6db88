#!/usr/bin/env bash
# A row that resolve --sql keeps against a delete has its cascaded children, whichever side pushed first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues (id) ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES ('1', 'old'); INSERT INTO comments VALUES ('c', '1')" a b
commit_sql a "DELETE FROM issues"
commit_sql b "UPDATE issues SET title = 'new'"
if [ -n "${CONTROL:-}" ]; then first=b second=a; else first=a second=b; fi
run_command $first sync
[ "$(get_outcome $second sync)" = conflict ] || fail_setup "the sync of $second has no conflict"
run_command $second resolve --sql "INSERT INTO issues VALUES ('1', 'kept') ON CONFLICT (id) DO UPDATE SET title = 'kept'"
assert_one_of "$(get_outcome $second sync): $(query_remote "SELECT id FROM comments")" "ok: c" "conflict: "
