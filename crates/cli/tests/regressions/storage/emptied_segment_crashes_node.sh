#!/usr/bin/env bash
# A running node repairs a segment that is truncated to length 0. CONTROL=1 truncates it to half of its length.
# Cause: the segment's index is mapped, so the next lookup raises SIGBUS.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
set_node_limit scrub_chunks_per_second 2000
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 50000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
# A node maps an index after many lookups, which the scrub after a start makes.
stop_nodes TERM 1
: >node1.log
start_nodes 1
is_scrubbed() { grep -qE "scrubbed the store.,.chunk_count.:[0-9]{4}" node1.log; }
wait_until 60 is_scrubbed || fail_setup "node 1 has not scrubbed its store"
segment=$(ls -S remote/node1/data/store/segments/* | head -n 1)
truncate --size="$([ -n "${CONTROL:-}" ] && echo $(($(stat -c %s "$segment") / 2)) || echo 0)" "$segment"
has_exited() { ! kill -0 "${node_process_ids[1]}" 2>/dev/null; }
is_repaired() { sed -n '/a file was deleted or truncated/,$p' node1.log | grep -q 'scrubbed the store'; }
has_outcome() { has_exited || is_repaired; }
wait_until 120 has_outcome || fail_setup "node 1 has neither exited nor scrubbed its store"
assert_one_of "$(has_exited && echo exited || echo running)" running
wait_until 10 are_all_nodes_voting
assert_one_of "$(list_voters | sort | paste -sd ' ')" "1 2 3"
