#!/usr/bin/env bash
# The result of a script in doubt is printed once, also if `sql --sync --format csv` is the first command that reaches the remote.
# CONTROL=1 uses the format `table`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, owner TEXT); CREATE TABLE comments (body TEXT)" \
  "INSERT INTO issues (id) VALUES ('issue-1'), ('issue-2')" a
take_issue="UPDATE issues SET owner = 'a' WHERE id = (SELECT min(id) FROM issues WHERE owner IS NULL) RETURNING id"
stop_nodes TERM 1
[ "$(get_outcome a sql "$take_issue" --commit take --on-remote --retry-timeout 100ms)" = unavailable ] || fail_setup "the script is not in doubt"
start_cluster
format=csv; [ -z "${CONTROL:-}" ] || format=table
"$binary" -C a sql "INSERT INTO comments VALUES ('text')" --commit comment --sync --format $format &>output
"$binary" -C a sync &>>output
cat output
grep -q issue-1 output || run_command a sql "$take_issue" --commit take --on-remote
assert_one_of "$(query_remote "SELECT id FROM issues WHERE owner = 'a'")" issue-1
