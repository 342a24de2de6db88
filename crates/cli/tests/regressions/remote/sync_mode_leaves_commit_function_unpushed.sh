#!/usr/bin/env bash
# With commit_mode = sync, a commit that anabranch_commit makes of earlier changes is on the remote when the call succeeds.
# CONTROL=1 makes the change in the same transaction.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, status TEXT)" "INSERT INTO issues VALUES (1, 'open')" a
start_serve a
statement="UPDATE issues SET status = 'closed';"
[ -n "${CONTROL:-}" ] || { run_command a sql "$statement"; statement=; }
PGOPTIONS="-c commit_mode=sync" psql -X -c "$statement SELECT anabranch_commit('close')" && outcome=ok || outcome=refused
assert_one_of "$outcome: $(query_remote "SELECT status FROM issues")" "ok: closed" "refused: open"
