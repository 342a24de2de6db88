#!/usr/bin/env bash
# A branch that has edited a row and then deleted it in a migration of its own merges into main without a conflict.
# Cause: only a remote's log records that the migration was written for that commit. CONTROL=1 pushes the branch first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, is_closed INTEGER)" "INSERT INTO issues VALUES (1, 0), (2, 0)" a
run_command a switch -c topic
commit_sql a "UPDATE issues SET is_closed = 1 WHERE id = 1"
[ -z "${CONTROL:-}" ] || sync_clones a
apply_migration a "DELETE FROM issues WHERE is_closed"
[ -z "${CONTROL:-}" ] || { run_command a push --upgrade; sync_clones a; }
run_command a switch main
run_command a migrate --from a.migrations
assert_one_of "$(get_outcome a merge topic): $(query_rows a "SELECT * FROM issues")" "ok: 2,0"
