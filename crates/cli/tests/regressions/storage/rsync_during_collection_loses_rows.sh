#!/usr/bin/env bash
# A clone that rsync restores while the automatic collector runs has the rows of the backup, also after its next write.
# CONTROL=1 lets the collector exit before the restore.
. "$(dirname "$0")/../common.sh"
require_programs strace rsync pgrep
measure_segments() { du -sb $1/.anabranch/store/segments | cut -f 1; }
resume_collector() { kill -CONT $(pgrep -P $tracer_id) 2>/dev/null; }
has_exited() { ! kill -0 $tracer_id 2>/dev/null || { resume_collector; false; }; }
has_copied() { [ "$(measure_segments a)" -gt $((initial_bytes + $1)) ] || { resume_collector; false; }; }
results=
# The first restore deletes the collector's new segment. The second overwrites it with an earlier part.
for option in --delete --inplace; do
  rm -rf a a.migrations backup
  # A copy of a clone would keep the rows that it deletes below, as inherited work.
  create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB)" ""
  run_command a sql "$(render_series 120) INSERT INTO t SELECT i, randomblob(100000) FROM series"
  run_command a gc
  # The first call of a background process is setpriority. It is killed there and run again below.
  strace --follow-forks --quiet=all --output=trace --trace=setpriority --inject=setpriority:signal=KILL "$binary" -C a sql \
    "DELETE FROM t WHERE id > 60; $(render_series 150) INSERT INTO t SELECT i + 200, randomblob(100000) FROM series" >&2 2>/dev/null
  grep -q setpriority trace || fail_setup "the write has started no collection"
  [ $option = --inplace ] || cp -a a backup
  initial_bytes=$(measure_segments a)
  # The collector stops at the sync after each MiB that it has copied.
  strace --follow-forks --quiet=all --output=trace --trace=fdatasync --inject=fdatasync:signal=STOP "$binary" -C a gc --auto --detached >&2 &
  tracer_id=$!
  wait_until 60 has_copied 500000 || fail_setup "the collector copies nothing"
  [ $option = --delete ] || cp -a a backup
  wait_until 60 has_copied 3500000 || fail_setup "the collector copies too little"
  [ -z "${CONTROL:-}" ] || wait_until 60 has_exited
  rsync -a $option backup/ a/ || fail_setup "rsync failed"
  wait_until 60 has_exited || fail_setup "the collector has not exited"
  run_command a sql "INSERT INTO t VALUES (1000, x'00')"
  results+="$(query_rows a "SELECT sum(length(body)) FROM t") $(get_outcome a gc) $(get_outcome a verify);"
done
assert_one_of "$results" "21000001 ok ok;21000001 ok ok;"
