#!/usr/bin/env bash
# `resolve --sql` assigns a cell that an unpushed commit of a newer schema version also writes, and `--ours` ends the next conflict.
# The cell has the assigned value, or a step is refused, or the assignment is listed as discarded.
# CONTROL=1 leaves out the newer write.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, priority INTEGER)" "INSERT INTO issues VALUES (1, 'one', 10)" a b
push_sql a "UPDATE issues SET title = 'theirs'"
commit_sql b "UPDATE issues SET title = 'ours'"
publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
run_command b migrate
[ -n "${CONTROL:-}" ] || commit_sql b "UPDATE issues SET priority = 3"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync did not stop"
try_command b resolve --sql "UPDATE issues SET title = 'both', priority = 7" || exit 0
discard_count=0
if [ -z "${CONTROL:-}" ]; then
  output=$("$binary" --json -C b resolve --ours) || exit 0
  discard_count=$(jq '.discarded_writes | length' <<<"$output")
fi
assert_one_of "$(query_rows b "SELECT priority FROM issues"), $discard_count discarded" "7, 0 discarded" "7, 1 discarded" "3, 1 discarded"
