#!/usr/bin/env bash
# A commit that was reverted before migrate abort does not reach the remote with the next sync.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, legacy TEXT, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)" "INSERT INTO t VALUES (1, 'old', 0)" a b
commit_sql a "UPDATE t SET legacy = 'a'"
commit_sql a "UPDATE t SET total = total + 5"
mistake=$(get_head_id a)
[ "${CONTROL:-0}" = 1 ] || push_sql b "UPDATE t SET legacy = 'b'"
apply_migration a "ALTER TABLE t DROP COLUMN legacy"
run_command a pull
run_command a revert "$mistake"
! try_command a migrate abort || run_command a sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT total FROM t")" 0
