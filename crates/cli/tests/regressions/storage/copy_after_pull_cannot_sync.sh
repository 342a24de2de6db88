#!/usr/bin/env bash
# A quick copy of a clone that starts after its `pull` has exited can sync.
. "$(dirname "$0")/../common.sh"
require_programs strace tar
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v BLOB)" "$(render_series 3000) INSERT INTO t SELECT i, randomblob(100) FROM series" publisher a
for index in {1..32}; do commit_sql publisher "UPDATE t SET v = x'00' WHERE id % 32 = $index - 1"; done
sync_clones publisher
# The first call of a background process is setpriority. It is killed there and run again later, as if it had waited for a
# busy processor. A stopped one would get SIGHUP if the pull exited after the stop.
strace --follow-forks --quiet=all --output=trace --trace=setpriority --inject=setpriority:signal=KILL "$binary" -C a pull ||
  fail_setup "the pull failed"
finish_compaction() { ! grep -q setpriority trace || run_command a gc --auto --detached; }
# CONTROL=1 lets the compaction end before the copy starts.
[ -z "${CONTROL:-}" ] || finish_compaction
# `cp` and `tar` take the entries of a directory in an arbitrary order.
mkdir copy
tar -C a -c .anabranch/store/segments | tar -C copy -x
finish_compaction
tar -C a --exclude=segments -c .anabranch | tar -C copy -x
assert_one_of "$(get_outcome copy sync): $(query_rows copy "SELECT sum(length(v)) FROM t")" "ok: 3000"
