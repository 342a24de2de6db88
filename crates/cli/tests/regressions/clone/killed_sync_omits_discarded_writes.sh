#!/usr/bin/env bash
# A write that a resolution discards is listed by the sync, or by the next one if that sync is killed before it prints.
. "$(dirname "$0")/../common.sh"
require_programs strace
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (1, 'old')" a b
push_sql b "UPDATE t SET v = 'theirs'"
commit_sql a "UPDATE t SET v = 'ours'"
touch first.json
# The signal arrives at the first write to stdout, and that write has no effect. CONTROL=1 leaves it out.
[ -n "${CONTROL:-}" ] || fault=--inject=write:error=EINTR:signal=KILL
strace --quiet=all --output=/dev/null --trace-path="$PWD/first.json" ${fault:-} "$binary" -C a sync --on-conflict theirs --json >first.json
"$binary" -C a sync --on-conflict theirs --json >second.json || fail_setup "the second sync failed"
listed=$(jq -rs '[.[].discarded_writes[]? | .column] | unique | join(",")' first.json second.json)
assert_one_of "v = $(query_rows a "SELECT v FROM t"), listed: $listed" "v = theirs, listed: v"
