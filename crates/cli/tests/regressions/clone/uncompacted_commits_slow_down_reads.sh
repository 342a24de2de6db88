#!/usr/bin/env bash
# A query with many index lookups takes at most 1.2 times the instructions over 40 MB of uncompacted rows that it takes over the same
# rows in trees. Cause: deltas above 1 MiB are not merged, and a lookup searches each of them. CONTROL=1 has no tail.
. "$(dirname "$0")/../common.sh"
require_programs valgrind
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, parent INTEGER, body BLOB)" \
  "$(render_series 40000) INSERT INTO t SELECT i, i * 7919 % 40000, randomblob(1000) FROM series" a
run_command . clone "$cluster_url/a" tail --store store
"$binary" -C tail fetch --follow &>daemon.log &
daemon_process_id=$!
is_following() { [ "$("$binary" -C tail daemon status --json | jq .is_running)" = true ]; }
wait_until 30 is_following || fail_setup "the daemon has not started: $(<daemon.log)"
for index in {0..49}; do push_sql a "UPDATE t SET body = randomblob(1000) WHERE id % 50 = $index"; sync_clones tail; done
kill -KILL $daemon_process_id
run_command . clone "$cluster_url/a" tree --store tree_store
[ -z "${CONTROL:-}" ] || { rm -r tail; run_command . clone "$cluster_url/a" tail --store tree_store; }

query="SELECT count(*) FROM t JOIN t AS p ON p.id = t.parent WHERE p.parent > 0"
assert_ratio "instructions over a tail / over trees" "$(count_instructions tail sql "$query")" "$(count_instructions tree sql "$query")" 1.2
