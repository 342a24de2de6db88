#!/usr/bin/env bash
# After a bit flips in the fetch daemon's memory, a clone reads the remote's rows, fails, or reports another root hash.
# Cause: a pull adopts deltas before any root hash is checked, and `status` prints the hash in the log entry.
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
# CONTROL=1 leaves out the flip.
[ -n "${CONTROL:-}" ] || python3 - "$daemon_id" $marker <<'PYTHON' || { echo "requires permission to trace the daemon"; exit 77; }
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
query="SELECT title, (SELECT root_hash FROM anabranch_status) FROM t WHERE id = 1"
expected=$(query_rows publisher "$query") actual=$(query_rows a "$query")
[ "${actual#*,}" != "${expected#*,}" ] || assert_one_of "$actual" "$expected"
