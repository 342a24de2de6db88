#!/usr/bin/env bash
# `sync --on-conflict ours` delivers a backlog that is too large for one request, whose first commit has a cell that another
# clone writes before each attempt.
. "$(dirname "$0")/../common.sh"
require_programs python3
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, value INTEGER, body BLOB)" "INSERT INTO t VALUES (0, 0, NULL)" a b
commit_sql b "UPDATE t SET value = -1"
for index in {1..27}; do commit_sql b "INSERT INTO t VALUES ($index, NULL, zeroblob(3000000))"; done
[ -n "${CONTROL:-}" ] || start_contending_proxy b
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT count(body) FROM t")" "ok: 27"
