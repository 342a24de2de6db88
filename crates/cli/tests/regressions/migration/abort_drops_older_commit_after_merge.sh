#!/usr/bin/env bash
# migrate abort keeps the branch's own commits of the older version, also if another branch was merged after the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, legacy TEXT)" "INSERT INTO t VALUES (1, 'old')" a b
run_command a branch side
commit_sql a "INSERT INTO t VALUES (2, 'main')"
commit_sql a "UPDATE t SET legacy = 'a' WHERE id = 1"
run_command a switch side
commit_sql a "INSERT INTO t VALUES (3, 'side')"
run_command a switch main
push_sql b "UPDATE t SET legacy = 'b'"
apply_migration a "ALTER TABLE t DROP COLUMN legacy"
[ "${CONTROL:-0}" = 1 ] || run_command a merge side
run_command a pull
assert_one_of "$(get_outcome a migrate abort): $(query_rows a "SELECT count(*) FROM t WHERE id = 2")" "ok: 1" "conflict: 1"
