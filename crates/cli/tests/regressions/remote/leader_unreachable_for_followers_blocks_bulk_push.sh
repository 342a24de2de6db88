#!/usr/bin/env bash
# A bulk push succeeds if the followers' connections to the leader are silent, while its own connections and those of clients work.
# Promise: replication.md#what-happens-after-a-failure, a leader that is "cut off, in one or both directions" is replaced without an operator.
# CONTROL=1 blocks no connection.
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3
initialize_cluster 3
for number in 1 2 3; do
  sed -i "1i listen_address = \"127.0.0.1:$((base_port + 3 + number))\"" remote/node$number/config.toml
done
# One proxy for each node. The file `blocked` holds a port and the process IDs whose connections to it are silent.
python3 - $base_port <<'PYTHON' &>proxy.log &
import asyncio, contextlib, functools, os, sys
from pathlib import Path

@functools.cache
def is_blocked(rule, source_port, target_port):
    blocked_port, *process_ids = rule.split() or [0]
    if int(blocked_port) != target_port:
        return False
    endpoints = f"0100007F:{source_port:04X} 0100007F:{target_port:04X}"
    sockets = {f"socket:[{line.split()[9]}]" for line in open("/proc/net/tcp") if endpoints in line}
    for process_id in process_ids:
        for descriptor in Path(f"/proc/{process_id}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(descriptor) in sockets:
                    return True
    return False

async def forward_bytes(reader, writer, ports):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            if not await asyncio.to_thread(is_blocked, Path("blocked").read_text(), *ports):
                writer.write(data)
                await writer.drain()

async def handle_connection(reader, writer):
    ports = [writer.get_extra_info(name)[1] for name in ("peername", "sockname")]
    with contextlib.closing(writer), contextlib.suppress(OSError):
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", ports[1] + 3)
        await asyncio.gather(forward_bytes(reader, node_writer, ports), forward_bytes(node_reader, writer, ports))

async def serve_proxies(base_port):
    Path("blocked").touch()
    servers = [await asyncio.start_server(handle_connection, "127.0.0.1", base_port + number) for number in (1, 2, 3)]
    await asyncio.gather(*(server.serve_forever() for server in servers))

asyncio.run(serve_proxies(int(sys.argv[1])))
PYTHON
wait_until 10 test -e blocked || fail_setup "the proxies have not started after 10 s: $(<proxy.log)"
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
[ -n "${CONTROL:-}" ] || echo "$((base_port + $(list_voters | head -n 1))) ${node_process_ids[*]}" >blocked
push_sql a "INSERT INTO t VALUES (0)"
commit_sql a "$(render_series 11000) INSERT INTO t SELECT i FROM series"
assert_one_of "$(get_outcome a push --retry-timeout 20s)" ok
