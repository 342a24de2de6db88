#!/usr/bin/env bash
# A transaction of `serve` can call anabranch_commit after a `chmod -R` of its clone and a write of another process.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)"
start_serve a
psql -qX -v ON_ERROR_STOP=1 <<SQL
BEGIN; SELECT count(*) FROM t;
\! [ -n "${CONTROL:-}" ] || chmod -R u+rw a; "$binary" -C a sql "INSERT INTO t VALUES (3)"
SELECT anabranch_commit('edit'); INSERT INTO t VALUES (2); COMMIT;
SQL
assert_one_of "$(query_rows a "SELECT id FROM t")" "1;2;3"
