#!/usr/bin/env bash
# A bit that flips in the memory of an idle fetch daemon does not reach the rows that its store's clones read.
# CONTROL=1 leaves out the flip.
. "$(dirname "$0")/../common.sh"
require_programs python3
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, n INTEGER)" "INSERT INTO t VALUES (1, '$marker', 0), (2, '', 0)" publisher
run_command . clone "$cluster_url/publisher" a --store store
"$binary" -C a fetch --follow >&2 &
daemon_id=$!
# push_and_wait SQL: returns once the daemon has advanced the mirror.
push_and_wait() {
  local references=$(cat store/references/* | cksum)
  has_advanced() { [ "$(cat store/references/* | cksum)" != "$references" ]; }
  push_sql publisher "$1"
  wait_until 120 has_advanced || fail_setup "the daemon does not advance the mirror"
}
# The daemon reads the leaf, one bit of each copy in its memory flips, and the next update copies the row into a delta.
push_and_wait "UPDATE t SET n = 1 WHERE id = 2"
push_and_wait "UPDATE t SET n = 2 WHERE id = 2"
# A parent may open its child's memory without a capability.
exec 5<>/proc/$daemon_id/mem || { echo "requires permission to trace a child process"; exit 77; }
[ -n "${CONTROL:-}" ] || python3 - $daemon_id $marker <<'PYTHON' || fail_setup "the daemon's memory cannot be changed"
import contextlib, os, re, signal, sys
process_id, text, block_size = int(sys.argv[1]), sys.argv[2].encode(), 1 << 24
os.kill(process_id, signal.SIGSTOP)
for addresses, permissions, *_ in map(str.split, open(f"/proc/{process_id}/maps").readlines()):
    start, end = (int(address, 16) for address in addresses.split("-"))
    for offset in range(start, end if permissions == "rw-p" and end - start <= 2 << 30 else 0, block_size):
        # A thread may have unmapped the range before it stopped.
        with contextlib.suppress(OSError):
            for match in re.finditer(text, os.pread(5, min(block_size, end - offset), offset)):
                os.pwrite(5, bytes([text[0] ^ 1]), offset + match.start())
os.kill(process_id, signal.SIGCONT)
PYTHON
push_and_wait "UPDATE t SET n = 1 WHERE id = 1"
sync_clones a
assert_one_of "$(query_rows a "SELECT title, n FROM t WHERE id = 1")" "$marker,1"
