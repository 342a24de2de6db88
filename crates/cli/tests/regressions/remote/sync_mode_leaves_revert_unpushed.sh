#!/usr/bin/env bash
# With commit_mode = sync, a transaction that has changed rows is on the remote when it succeeds, also if anabranch_revert changed them.
# CONTROL=1 undoes the commit with an UPDATE.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, status TEXT)" "INSERT INTO issues VALUES (1, 'open')" a
push_sql a "UPDATE issues SET status = 'closed'"
start_serve a
statement="SELECT anabranch_revert('HEAD')"; [ -z "${CONTROL:-}" ] || statement="UPDATE issues SET status = 'open'"
PGOPTIONS="-c commit_mode=sync" psql -X -c "$statement" && outcome=ok || outcome=refused
assert_one_of "$outcome: $(query_remote "SELECT status FROM issues")" "ok: open" "refused: closed"
