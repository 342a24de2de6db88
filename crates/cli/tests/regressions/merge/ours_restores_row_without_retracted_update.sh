#!/usr/bin/env bash
# An update that lost to a delete is listed as discarded, and stays so when a later choice discards that delete.
# CONTROL=1 leaves that update unpushed, so that no earlier resolution discards it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT)" \
  "INSERT INTO issues VALUES (1, 'original', NULL)" a b
commit_sql a "DELETE FROM issues"
commit_sql b "UPDATE issues SET title = 'edited'"
[ -n "${CONTROL:-}" ] || run_command b sync
require_discards a "$([ -n "${CONTROL:-}" ] || echo "issues 1 title")" sync --on-conflict ours
commit_sql b "UPDATE issues SET owner = 'bob'"
require_discards b "issues 1" sync --on-conflict ours
[ -n "${CONTROL:-}" ] || push_sql b "UPDATE issues SET title = 'edited' WHERE title = 'original'"
assert_one_of "$(query_remote "SELECT * FROM issues")" "1,edited,bob"
