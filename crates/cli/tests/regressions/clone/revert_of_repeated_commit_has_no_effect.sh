#!/usr/bin/env bash
# A pushed revert retracts its commit's writes, or is reported, also if a copy pushed that commit with another message.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id TEXT PRIMARY KEY, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)" "INSERT INTO t VALUES ('1', 0)" a b
commit_sql b "UPDATE t SET total = total + 5"
cp -a b copy
[ -n "${CONTROL:-}" ] || run_command copy sync
run_command b reset HEAD~1
run_command b commit -m reworded
run_command b revert HEAD
outcome=$(get_outcome b sync)
assert_one_of "$outcome: $(query_remote "SELECT total FROM t")" "ok: 0" "conflict: 5"
