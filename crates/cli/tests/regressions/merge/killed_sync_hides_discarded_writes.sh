#!/usr/bin/env bash
# If a sync is killed after it has stored a resolution, the next sync lists the discarded write.
# CONTROL=1 does not kill it.
. "$(dirname "$0")/../common.sh"
require_programs strace
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO t VALUES (1, NULL)" a b
push_sql a "UPDATE t SET owner = 'Ann'"
commit_sql b "UPDATE t SET owner = 'Bob'"
: >output
options=(--inject=write,writev:signal=KILL)
[ -z "${CONTROL:-}" ] || options=()
strace --follow-forks --output=/dev/null --trace-path="$PWD/output" --trace=write,writev "${options[@]}" \
  "$binary" -C b sync --on-conflict theirs --json >>output
[ -n "${CONTROL:-}" ] || [ ! -s output ] || fail_setup "the sync printed its result before the kill"
"$binary" -C b sync --on-conflict theirs --json >>output || fail_setup "the second sync failed: $(<output)"
assert_one_of "$(query_rows b "SELECT owner FROM t"): $(jq --slurp '[.[].discarded_writes[]?] | length' output) listed" "Ann: 1 listed"
