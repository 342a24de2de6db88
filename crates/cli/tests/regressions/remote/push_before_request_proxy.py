"""Usage: push_before_request_proxy.py LISTEN_PORT NODE_PORT PATTERN COMMAND...

A TCP proxy that changes and drops nothing. It runs COMMAND before it forwards data that contains PATTERN, which models a
latency above the interval between two pushes. It creates `proxy_ready` when it listens.
"""
import asyncio
import contextlib
import subprocess
import sys
from pathlib import Path

listen_port, node_port, pattern, command = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3].encode(), sys.argv[4:]


async def forward_data(reader, writer, is_request):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            if is_request and pattern in data:
                subprocess.run(command, check=False, capture_output=True)  # noqa: ASYNC221
            writer.write(data)


async def handle_connection(reader, writer):
    node_reader, node_writer = await asyncio.open_connection("127.0.0.1", node_port)
    await asyncio.gather(forward_data(reader, node_writer, True), forward_data(node_reader, writer, False))


async def serve_proxy():
    server = await asyncio.start_server(handle_connection, "127.0.0.1", listen_port)
    Path("proxy_ready").touch()
    await server.serve_forever()

asyncio.run(serve_proxy())
