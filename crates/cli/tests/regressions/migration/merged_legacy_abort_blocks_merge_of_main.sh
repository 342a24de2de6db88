#!/usr/bin/env bash
# Promise: the clones and history of release 0.1.0 keep working, and `merge main` brings a branch up to date.
# Under 0.1.0, an abort kept uncommitted work that it could not replay, and the user merged that branch into main. After the upgrade, no branch
# that started earlier can merge main. The hint asks to revert the commit on main, although no copy of it exists. Regression of 6f40a75.
# Cause: graft_replayed_commits (client/src/merging/stages/branch/legacy_abort.rs) now runs for every source with a write of 0.1.0, and
# refuses any commit with the message "Keep uncommitted changes", also if the source has only merged it and the target has no commit of 0.1.0.
# CONTROL=1 commits the work before the abort.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)"
run_command a branch feature
apply_migration a "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
run_command a sql "INSERT INTO notes VALUES (7)" ${CONTROL:+--commit edit}
run_command a migrate abort
run_command a migrate --from a.migrations
run_command a merge aborted-migration-2
commit_sql a "INSERT INTO t VALUES (2)"

binary=$current_binary
run_command a switch feature
run_command a migrate --from a.migrations
commit_sql a "INSERT INTO t VALUES (3)"
assert_one_of "$(get_outcome a merge main): $(query_rows a "SELECT id FROM t UNION ALL SELECT id FROM notes")" "ok: 1;2;3;7"
