#!/usr/bin/env bash
# An archive of a clone that starts after its last command has exited is whole, also if its writer is slow.
. "$(dirname "$0")/../common.sh"
require_programs strace tar
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v BLOB); CREATE LOCAL TABLE cache (v BLOB)" "INSERT INTO t VALUES (1, randomblob(100000))"
# The collector's first call is setpriority. It stops there, as it would wait for a busy processor.
mkfifo status
for attempt in {1..20}; do
  strace --follow-forks --quiet=all --output=trace --trace=setpriority --inject=setpriority:signal=STOP:when=1 \
    bash -c '"$@" >&2; echo $? >status' - "$binary" -C a sql "DELETE FROM cache; INSERT INTO cache VALUES (randomblob(900000))" &
  tracer_id=$!
  [ "$(<status)" = 0 ] || fail_setup "the write failed"
  has_stopped_or_exited() { grep -q 'stopped by SIGSTOP' trace || ! kill -0 $tracer_id 2>/dev/null; }
  wait_until 30 has_stopped_or_exited
  collector_id=$(awk '/setpriority/ { print $1; exit }' trace)
  [ -z "$collector_id" ] || break
done
[ -n "$collector_id" ] || fail_setup "no write started a collection"
finish_collection() { while kill -CONT "$collector_id" 2>/dev/null; do sleep 0.1; done; }
# CONTROL=1 lets the collection end before the copy starts.
[ -z "${CONTROL:-}" ] || finish_collection
# The pipe is full once `tar` has listed the segments and is reading the first one.
mkdir copy
tar -C a --sort=name -c . | { dd bs=4096 count=32 iflag=fullblock status=none; finish_collection; cat; } | tar -C copy -x
assert_one_of "$(get_outcome copy verify)" ok
