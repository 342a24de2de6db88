#!/usr/bin/env bash
# A quick copy of a clone that starts after its `pull` has exited can sync.
# Cause: the pull starts a background compaction, which adds chunks and then overwrites the mirror's reference. A copy that reads
# `segments` before that and `references` afterwards has a dangling mirror, and a copy into a new directory counts as complete.
. "$(dirname "$0")/../common.sh"
require_programs strace tar
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v BLOB)" "$(render_series 3000) INSERT INTO t SELECT i, randomblob(100) FROM series" publisher a
for index in {1..32}; do commit_sql publisher "UPDATE t SET v = x'00' WHERE id % 32 = $index - 1"; done
sync_clones publisher
# The first call of the background process is setpriority. It stops there, as it would wait for a busy processor.
mkfifo status
strace --follow-forks --quiet=all --output=trace --trace=setpriority --inject=setpriority:signal=STOP:when=1 \
  bash -c '"$@" >&2; echo $? >status' - "$binary" -C a pull &
tracer_id=$!
[ "$(<status)" = 0 ] || fail_setup "the pull failed"
has_stopped_or_exited() { grep -q 'stopped by SIGSTOP' trace || ! kill -0 $tracer_id 2>/dev/null; }
wait_until 30 has_stopped_or_exited
finish_compaction() { while kill -CONT "$(awk '/setpriority/ { print $1; exit }' trace)" 2>/dev/null; do sleep 0.02; done; }
# CONTROL=1 lets the compaction end before the copy starts.
[ -z "${CONTROL:-}" ] || finish_compaction
# `cp` and `tar` take the entries of a directory in an arbitrary order.
mkdir copy
tar -C a -c .anabranch/store/segments | tar -C copy -x
finish_compaction
tar -C a --exclude=segments -c .anabranch | tar -C copy -x
assert_one_of "$(get_outcome copy sync): $(query_rows copy "SELECT sum(length(v)) FROM t")" "ok: 3000"
