#!/usr/bin/env bash
# Promise (docs/guarantees.md): no commit applies twice, and equal commits give equal rows in any merge order.
# `migrate abort` of 0.1.0 replayed an increment. Merging the kept branch into main counts it once, but merging main into the kept branch
# counts it twice, also after the first merge.
# Cause: graft_replayed_commits (client/src/merging/stages/branch/legacy_abort.rs) looks only for originals in the source whose copies
# are in the target, not for copies in the source whose originals are in the target.
# With CONTROL=1 the current release runs every command.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary
[ -n "${CONTROL:-}" ] || binary=$released_binary
create_local_database "CREATE TABLE t (id TEXT PRIMARY KEY, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)" "INSERT INTO t VALUES ('1', 0)"
apply_migration a "CREATE TABLE notes (id TEXT PRIMARY KEY)"
commit_sql a "UPDATE t SET total = total + 10"
commit_sql a "INSERT INTO notes VALUES ('1')"
run_command a migrate abort
binary=$current_binary
run_command a migrate --from a.migrations
run_command a switch aborted-migration-2
try_command a merge main
branch_total=$(query_rows a "SELECT total FROM t")
run_command a switch main
run_command a merge aborted-migration-2
assert_one_of "branch: $branch_total, main: $(query_rows a "SELECT total FROM t")" "branch: 10, main: 10"
