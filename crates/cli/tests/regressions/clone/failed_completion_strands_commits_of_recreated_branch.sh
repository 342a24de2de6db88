#!/usr/bin/env bash
# After `fetch --complete` has failed for a branch that the remote has deleted and created again, main can merge that branch.
# Promise (lazy-clones): a failed fetch leaves no partial change, and the completed clone has the same rows and work.
# CONTROL=1 omits the command.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "$(render_series 5000) INSERT INTO t SELECT i, printf('%050d', i) FROM series" a
export ANABRANCH_DAEMON=off
run_command . clone "$cluster_url/a" b --lazy
run_command b switch -c feature
push_sql b "UPDATE t SET v = 'mine' WHERE id % 25 = 0"
commit_sql b "UPDATE t SET v = 'mine' WHERE id = 77"
run_command a remote delete-branch feature
run_command a switch -c feature
push_sql a "UPDATE t SET v = 'other' WHERE id = 1"
[ -n "${CONTROL:-}" ] || try_command b fetch --complete
run_command b switch main
outcome="$(get_outcome b merge feature) $(get_outcome b sync)"
assert_one_of "$outcome: $(query_remote "SELECT count(*) FROM t WHERE v = 'mine'")" "ok ok: 201"
