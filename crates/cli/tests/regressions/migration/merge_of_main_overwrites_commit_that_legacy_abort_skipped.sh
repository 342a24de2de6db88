#!/usr/bin/env bash
# A write that follows `migrate abort` of 0.1.0 conflicts with a commit that the abort skipped, also if main is merged into the kept branch.
# With CONTROL=1 the abort replays no commit.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary
binary=$released_binary
create_local_database "CREATE TABLE t (id TEXT PRIMARY KEY, owner TEXT, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)" "INSERT INTO t VALUES ('1', NULL, 0)"
apply_migration a "CREATE TABLE notes (id TEXT PRIMARY KEY)"
commit_sql a "INSERT INTO notes VALUES ('1'); UPDATE t SET owner = 'ada'"
[ -n "${CONTROL:-}" ] || commit_sql a "UPDATE t SET total = total + 10"
run_command a migrate abort
binary=$current_binary
run_command a migrate --from a.migrations
commit_sql a "UPDATE t SET owner = 'bob' WHERE owner IS NULL"
run_command a switch aborted-migration-2
assert_one_of "$(get_outcome a merge main): $(query_rows a "SELECT owner FROM t")" "conflict: ada"
