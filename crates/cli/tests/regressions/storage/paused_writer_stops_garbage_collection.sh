#!/usr/bin/env bash
# `gc` ends while another clone of its store is paused in the middle of a write.
# Cause: the collector waits for every write guard, because nothing records which references that writer has read.
# CONTROL=1 resumes the writer first.
. "$(dirname "$0")/../common.sh"
require_programs strace pgrep
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" publisher
for clone in a b; do run_command . clone "$cluster_url/publisher" $clone --store store; done
strace --follow-forks --quiet=all --output=trace --trace=fdatasync --inject=fdatasync:signal=STOP:when=1 \
  "$binary" -C a sql "INSERT INTO t VALUES (1)" >&2 &
tracer_id=$!
resume_writer() { kill -CONT $(pgrep -P $tracer_id) 2>/dev/null; wait $tracer_id; }
wait_until 120 grep -qs "stopped by SIGSTOP" trace || fail_setup "the writer has not stopped"
[ -z "${CONTROL:-}" ] || resume_writer
timeout 10 "$binary" -C b gc >&2 && outcome=ok || outcome="no result in 10 s"
resume_writer
assert_one_of "$outcome" ok
