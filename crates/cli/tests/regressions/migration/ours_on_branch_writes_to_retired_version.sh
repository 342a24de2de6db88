#!/usr/bin/env bash
# The work of an upgraded branch reaches main, also if its user resolves a conflict with a commit of a retired version.
# Cause: 907f23eb checks only `revert`. `resolve --ours` also retracts at the version that main has retired, and the
# branch acknowledges that. Not a regression. CONTROL=1 leaves out the retirement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO t VALUES (1, 'zero')" a
run_command a switch -c work
sync_clones a
run_command a switch main
push_sql a "UPDATE t SET name = 'main'"
publish_migration a "ALTER TABLE t ADD COLUMN note TEXT"
sync_clones a
run_command a switch work
run_command a migrate --from a.migrations
run_command a push --upgrade
push_sql a "UPDATE t SET name = 'work'"
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1 --branch main
try_command a merge main || try_command a resolve --ours || run_command a resolve --sql "UPDATE t SET name = 'work'"
push_sql a "INSERT INTO t VALUES (2, 'later', NULL)"
run_command a switch main
sync_clones a
outcome=$(get_outcome a merge work)
try_command a sync
assert_one_of "$outcome: $(query_remote "SELECT name FROM t")" "ok: work;later"
