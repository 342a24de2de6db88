#!/usr/bin/env bash
# Each clone that has read a wrong tail is warned, also if `verify --repair` in another clone has found it first.
# Cause: the repair removes the mirrors without the file that records the mismatch, so no compaction ever checks that tail.
. "$(dirname "$0")/../common.sh"
require_programs python3
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, n INTEGER)" "INSERT INTO t VALUES (1, '$marker', 0), (2, '', 0)" publisher
for clone in a b; do run_command . clone "$cluster_url/publisher" $clone --store store; done
daemon_id=$("$binary" -C a daemon status --json | jq -e .process_id) || fail_setup "no daemon runs"
# push_and_wait SQL: returns once the daemon has advanced the mirror.
push_and_wait() {
  local references=$(cat store/references/* | cksum)
  has_advanced() { [ "$(cat store/references/* | cksum)" != "$references" ]; }
  push_sql publisher "$1"
  wait_until 30 has_advanced || fail_setup "the daemon does not advance the mirror"
}
# The daemon caches the leaf, one bit of its memory flips, and the next update copies the row into a delta.
push_and_wait "UPDATE t SET n = 1 WHERE id = 2"
python3 - "$daemon_id" $marker <<'PYTHON' || { echo "requires permission to trace the daemon"; exit 77; }
import re, sys
text, block_size = sys.argv[2].encode(), 1 << 24
with open(f"/proc/{sys.argv[1]}/mem", "r+b", 0) as memory:
    for addresses, permissions, *_ in map(str.split, open(f"/proc/{sys.argv[1]}/maps").readlines()):
        start, end = (int(address, 16) for address in addresses.split("-"))
        for offset in range(start, end if permissions == "rw-p" and end - start <= 2 << 30 else 0, block_size):
            memory.seek(offset)
            for match in re.finditer(text, memory.read(min(block_size, end - offset))):
                memory.seek(offset + match.start())
                memory.write(bytes([text[0] ^ 1]))
PYTHON
push_and_wait "UPDATE t SET n = 1 WHERE id = 1"
sync_clones a b
is_wrong() { [ "$(query_rows b "SELECT title FROM t WHERE id = 1")" != $marker ]; }
is_wrong || { echo "the clone has the remote's rows"; exit 0; }
commit_sql b "INSERT INTO t SELECT 3, title, 0 FROM t WHERE id = 1"
run_command a daemon stop
# CONTROL=1 lets the compaction of `gc` find the mismatch.
[ -n "${CONTROL:-}" ] || run_command a verify --repair
try_command a gc
"$binary" -C b sync 2>messages
assert_one_of "$(grep -c 'wrong rows' messages) warning" "1 warning"
