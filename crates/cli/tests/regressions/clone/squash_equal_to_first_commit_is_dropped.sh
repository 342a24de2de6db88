#!/usr/bin/env bash
# A squash whose writes equal those of its first commit keeps its last write, or is reported, if a copy pushed two of its commits.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id TEXT PRIMARY KEY, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)" "INSERT INTO t VALUES ('1', 0)" a b
commit_sql b "UPDATE t SET total = total + 1"
commit_sql b "UPDATE t SET total = total + 1"
cp -a b copy
[ -n "${CONTROL:-}" ] || run_command copy sync
commit_sql b "UPDATE t SET total = total - 1"
run_command b reset HEAD~3
run_command b commit -m squash
outcome=$(get_outcome b sync)
assert_one_of "$outcome: $(query_remote "SELECT total FROM t")" "ok: 1" "conflict: 2"
