#!/usr/bin/env bash
# A clone that is restored in place and then written while the automatic collector runs keeps the rows of the backup.
# CONTROL=1 lets the collector exit before the restore.
. "$(dirname "$0")/../common.sh"
require_programs strace rsync pgrep
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB)" ""
run_command a sql "$(render_series 120) INSERT INTO t SELECT i, randomblob(100000) FROM series"
run_command a gc
cp -a a backup
# The first call of a background process is setpriority. It is killed there and run again below.
strace --follow-forks --quiet=all --output=trace --trace=setpriority --inject=setpriority:signal=KILL "$binary" -C a sql \
  "DELETE FROM t WHERE id > 60; $(render_series 150) INSERT INTO t SELECT i + 200, randomblob(100000) FROM series" >&2
grep -q setpriority trace || fail_setup "the write has started no collection"
measure_segments() { du -sb a/.anabranch/store/segments | cut -f 1; }
initial_bytes=$(measure_segments)
# The collector stops at the sync after each MiB that it has copied.
strace --follow-forks --quiet=all --output=trace --trace=fdatasync --inject=fdatasync:signal=STOP "$binary" -C a gc --auto --detached >&2 &
tracer_id=$!
resume_collector() { kill -CONT $(pgrep -P $tracer_id) 2>/dev/null; }
has_exited() { ! kill -0 $tracer_id 2>/dev/null || { resume_collector; false; }; }
has_copied() { [ "$(measure_segments)" -gt $((initial_bytes + 500000)) ] || { resume_collector; false; }; }
wait_until 60 has_copied || fail_setup "the collector copies nothing"
[ -z "${CONTROL:-}" ] || wait_until 60 has_exited
# This changes no inode, and skips the files that are equal.
rsync -a --inplace --checksum backup/ a/ || fail_setup "rsync failed"
for id in 1001 1002 1003; do run_command a sql "INSERT INTO t VALUES ($id, x'00')"; done
wait_until 60 has_exited || fail_setup "the collector has not exited"
try_command a sql "INSERT INTO t VALUES (1004, x'00')"
assert_one_of "$(query_rows a "SELECT sum(length(body)) FROM t") $(get_outcome a verify)" "12000004 ok"
