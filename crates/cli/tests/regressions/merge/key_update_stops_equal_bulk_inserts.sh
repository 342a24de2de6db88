#!/usr/bin/env bash
# Equal inserts with OR IGNORE join, also in bulk commits that each change the key of another row.
# CONTROL=1 leaves out the key updates.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (-1), (-2)" a b
insert="$(render_series 10500) INSERT OR IGNORE INTO t SELECT i FROM series"
[ -n "${CONTROL:-}" ] && filter=false || filter=true
push_sql a "UPDATE t SET id = -11 WHERE id = -1 AND $filter; $insert"
commit_sql b "UPDATE t SET id = -12 WHERE id = -2 AND $filter; $insert"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*) FROM t")" "ok: 10502"
