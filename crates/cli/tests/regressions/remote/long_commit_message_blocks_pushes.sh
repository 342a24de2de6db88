#!/usr/bin/env bash
# A commit whose message is too long for a push is refused when it is made, and later commits are delivered.
# CONTROL=1 uses a message of 120 kB.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
length=120000000; [ -z "${CONTROL:-}" ] || length=120000
run_command a sql "INSERT INTO t VALUES (1)"
try_command a sql "SELECT anabranch_commit(printf('%.${length}c', 'm'))" || true
commit_sql a "INSERT INTO t VALUES (2)"
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT id FROM t")" "ok: 1;2"
