#!/usr/bin/env bash
# Merging the work that `migrate abort` of 0.1.0 kept repeats no change that was uncommitted before the
# migration or at the abort, under any branch name, and delivers the changes that were not replayed.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary

# abort_migration CLONE UNCOMMITTED_SQL: leaves the kept work on the branch "kept".
abort_migration() {
  # With CONTROL=1 the current release runs every command.
  [ -n "${CONTROL:-}" ] || binary=$released_binary
  create_local_database "CREATE TABLE t (id TEXT PRIMARY KEY, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)" "INSERT INTO t VALUES ('1', 0)" "$1"
  run_command "$1" sql "UPDATE t SET total = total + 1"
  apply_migration "$1" "CREATE TABLE notes (id TEXT PRIMARY KEY)"
  commit_sql "$1" "UPDATE t SET total = total + 10"
  commit_sql "$1" "INSERT INTO notes VALUES ('1')"
  [ -z "$2" ] || run_command "$1" sql "$2"
  run_command "$1" migrate abort
  binary=$current_binary
  commit_sql "$1" "INSERT INTO t VALUES ('2', 0)"
  run_command "$1" migrate --from "$1.migrations"
  run_command "$1" branch kept aborted-migration-2
}
query_totals() { query_rows "$1" "SELECT sum(total), (SELECT count(*) FROM notes) FROM t"; }

abort_migration a ""
run_command a merge kept
assert_one_of "$(query_totals a)" 11,1

abort_migration b "UPDATE t SET total = total + 100"
if [ "$(get_outcome b merge kept)" = conflict ]; then
  run_command b switch kept
  run_command b revert HEAD
  run_command b switch main
  run_command b merge kept
fi
assert_one_of "$(query_totals b)" 111,1

abort_migration c "UPDATE t SET total = total + 100; INSERT INTO notes VALUES ('2')"
if [ "$(get_outcome c merge kept)" = conflict ]; then
  run_command c switch kept
  run_command c revert HEAD
  run_command c revert HEAD
  run_command c switch main
  run_command c merge kept
fi
assert_one_of "$(query_totals c)" 111,2
