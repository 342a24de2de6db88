#!/usr/bin/env bash
# If a clone has lost the only copy of its unpushed commit, the hint of `verify --repair` is not `verify --repair`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "" a
commit_sql a "$(render_series 9000) INSERT INTO t SELECT i, hex(randomblob(20)) FROM series"
[ -z "${CONTROL:-}" ] || run_command a sync
run_command a gc
rm a/.anabranch/store/segments/*
assert_one_of "$("$binary" -C a verify --repair 2>&1 | grep -c -e --repair)" 0
