#!/usr/bin/env bash
# Promise (merging.md): the statements of `resolve --sql` run on the merged rows, and write a cell "even with the value that it has".
# Cause: for an existence conflict, apply_sql records only the cells that differ from the remote's row, and
# keep_written_rows retracts our delete. That reveals our update from before the delete, which replaces the assigned value.
# CONTROL=1 assigns a value that the remote's row does not have.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, state TEXT, owner TEXT)" \
  "INSERT INTO issues VALUES (1, 'open', NULL)" a b
commit_sql a "UPDATE issues SET state = 'spam'"
commit_sql a "DELETE FROM issues"
push_sql b "UPDATE issues SET owner = 'bob'"
[ "$(get_outcome a sync)" = conflict ] || fail_setup "the sync has no conflict"
state=open
[ -z "${CONTROL:-}" ] || state=reopened
run_command a resolve --sql "UPDATE issues SET state = '$state', owner = 'bob' WHERE id = 1"
run_command a sync
assert_one_of "$(query_remote "SELECT * FROM issues")" "1,$state,bob"
