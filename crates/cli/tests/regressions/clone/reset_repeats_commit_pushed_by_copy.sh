#!/usr/bin/env bash
# An increment that a copy of the clone pushed counts once, also after the original resets and commits it again.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id TEXT PRIMARY KEY, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)" "INSERT INTO t VALUES ('1', 0)" a b
commit_sql b "UPDATE t SET total = total + 5"
cp -a b copy
[ -n "${CONTROL:-}" ] || run_command copy sync
try_command b reset HEAD~1
try_command b commit -m squash
try_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT total FROM t")" 5
