#!/usr/bin/env bash
# A clone that is written while its automatic collector copies, and again afterwards, frees the collected segments and keeps its rows.
. "$(dirname "$0")/../common.sh"
require_programs strace pgrep
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB)" ""
run_command a sql "$(render_series 120) INSERT INTO t SELECT i, randomblob(100000) FROM series"
run_command a gc
# The first call of a background process is setpriority. It is killed there and run again below.
strace --follow-forks --quiet=all --output=trace --trace=setpriority --inject=setpriority:signal=KILL "$binary" -C a sql \
  "DELETE FROM t WHERE id > 60; $(render_series 150) INSERT INTO t SELECT i + 200, randomblob(100000) FROM series" >&2
grep -q setpriority trace || fail_setup "the write has started no collection"
ls a/.anabranch/store/segments >initial_segments
# The collector stops at the sync after each MiB that it has copied.
strace --follow-forks --quiet=all --output=trace --trace=fdatasync --inject=fdatasync:signal=STOP "$binary" -C a gc --auto --detached >&2 &
tracer_id=$!
resume_collector() { kill -CONT $(pgrep -P $tracer_id) 2>/dev/null; }
has_exited() { ! kill -0 $tracer_id 2>/dev/null || { resume_collector; false; }; }
has_copied() { find a/.anabranch/store/segments -type f -size +500k | grep -qvFf initial_segments || { resume_collector; false; }; }
wait_until 120 has_copied || fail_setup "the collector copies nothing"
for id in 1001 1002; do run_command a sql "INSERT INTO t VALUES ($id, x'00')"; done
wait_until 120 has_exited || fail_setup "the collector has not exited"
ls a/.anabranch/store/segments | grep -Ff initial_segments | cmp - initial_segments || fail_setup "the collector has removed a segment"
run_command a sql "INSERT INTO t VALUES (1003, x'00')"
ls a/.anabranch/store/segments | grep -Ff initial_segments | cmp -s - initial_segments && outcome=kept || outcome=freed
assert_one_of "$outcome $(query_rows a "SELECT sum(length(body)) FROM t") $(get_outcome a verify)" "freed 21000003 ok"
