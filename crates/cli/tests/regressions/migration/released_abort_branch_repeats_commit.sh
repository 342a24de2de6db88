#!/usr/bin/env bash
# Merging the branch that `migrate abort` of 0.1.0 kept applies no commit twice, or is refused.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary
# With CONTROL=1 the current release runs every command.
[ -n "${CONTROL:-}" ] || binary=$released_binary
create_local_database "CREATE TABLE t (id TEXT PRIMARY KEY, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)" "INSERT INTO t VALUES ('1', 0)"
apply_migration a "CREATE TABLE notes (id TEXT PRIMARY KEY)"
commit_sql a "UPDATE t SET total = total + 5"
commit_sql a "INSERT INTO notes VALUES ('1')"
run_command a migrate abort

binary=$current_binary
run_command a migrate --from a.migrations
try_command a merge "$(query_rows a "SELECT name FROM anabranch_branches WHERE name <> 'main'")"
assert_one_of "total=$(query_rows a "SELECT total FROM t")" total=5
