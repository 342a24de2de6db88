#!/usr/bin/env bash
# `sync --on-conflict ours` delivers a bulk write with a cell that another clone writes before each attempt.
. "$(dirname "$0")/../common.sh"
require_programs python3
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, value INTEGER)" "INSERT INTO t VALUES (0, 0)" a b
commit_sql b "UPDATE t SET value = -1; $(render_series 12000) INSERT INTO t (id) SELECT i FROM series"
[ -n "${CONTROL:-}" ] || start_contending_proxy b
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT count(*) FROM t")" "ok: 12001"
