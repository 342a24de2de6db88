#!/usr/bin/env bash
# A clone is restored in place from an older backup and written, which starts the automatic collector. While that runs, the clone is
# restored from a newer backup. It must have that backup's rows after its next write.
# Both histories reach the same ID and generation, so only the nonce distinguishes the backup's tag from the collector's.
# CONTROL=1 lets the collector exit before the second restore.
. "$(dirname "$0")/../common.sh"
require_programs strace rsync pgrep
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB)" ""
run_command a sql "$(render_series 120) INSERT INTO t SELECT i, randomblob(100000) FROM series"
run_command a gc
cp -a a older
strace --follow-forks --quiet=all --output=trace --trace=setpriority "$binary" -C a sql \
  "$(render_series 150) INSERT INTO t SELECT i + 500, randomblob(100000) FROM series" >&2
grep -q setpriority trace || fail_setup "the first write has started no collection"
cp -a a newer
[ -z "${OMITS_TAG:-}" ] || rm -f newer/.anabranch/store/collection-tag
rsync -a --inplace --checksum older/ a/ || fail_setup "rsync failed"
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
wait_until 20 has_copied || fail_setup "the collector copies nothing"
[ -z "${CONTROL:-}" ] || wait_until 60 has_exited
rsync -a --inplace --checksum newer/ a/ || fail_setup "rsync failed"
wait_until 60 has_exited || fail_setup "the collector has not exited"
echo "before the write: $(query_rows a "SELECT sum(length(body)) FROM t") $(get_outcome a verify)"
try_command a sql "INSERT INTO t VALUES (1004, x'00')"
assert_one_of "$(query_rows a "SELECT sum(length(body)) FROM t") $(get_outcome a verify)" "27000001 ok"
