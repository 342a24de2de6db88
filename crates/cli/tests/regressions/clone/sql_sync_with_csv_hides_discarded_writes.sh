#!/usr/bin/env bash
# `sql --sync --on-conflict` names the writes that it discards, on stdout or stderr, also with `--format csv`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)" a b
push_sql b "UPDATE issues SET owner = 'bob'"
format=csv
[ -z "${CONTROL:-}" ] || format=table
"$binary" -C a sql "UPDATE issues SET owner = 'ada' WHERE id = 1 RETURNING id" --commit take --sync --on-conflict theirs --format $format &>output
exit_status=$?
try_command a sync 2>>output
cat output
# A refusal of this combination of options is correct too.
assert_one_of "status $exit_status, owner $(query_remote "SELECT owner FROM issues"), discards $(grep -ci '^\(.*: \)\?discarded' output)" \
  "status 0, owner bob, discards 1" "status 2, owner bob, discards 0"
