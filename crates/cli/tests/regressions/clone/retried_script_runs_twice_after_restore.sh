#!/usr/bin/env bash
# A script does not run again if its command retries the request after a restore, and `push --recover` has returned its commit.
# CONTROL=1 takes the backup after the script has run.
script_directory=$(realpath "$(dirname "$0")")
. "$(dirname "$0")/../common.sh"
require_programs python3 jq
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
# Once `is_cut_off` exists, this proxy forwards one script without its reply, and closes all connections until the file is removed.
python3 - $((base_port + 7)) $((base_port + 1)) <<'PYTHON' &
import asyncio, contextlib, os, sys
async def forward_data(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while (data := await reader.read(1 << 16)) and not os.path.exists("is_cut_off"):
            writer.write(data)
            if b"increment" in data and not os.path.exists("was_sent"):
                for name in "was_sent", "is_cut_off": open(name, "w").close()
async def handle_connection(reader, writer):
    node_reader, node_writer = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    await asyncio.gather(forward_data(reader, node_writer), forward_data(node_reader, writer))
async def serve_proxy():
    server = await asyncio.start_server(handle_connection, "127.0.0.1", int(sys.argv[1]))
    open("proxy_ready", "w").close()
    await server.serve_forever()
asyncio.run(serve_proxy())
PYTHON
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s"
run_command . clone "anabranch://127.0.0.1:$((base_port + 7))/a" b
run_command . backup "$cluster_url/a" backup
try_command b sql "UPDATE t SET n = n + 1" --commit increment --on-remote --retry-timeout 2m &
agent_process_id=$!
run_command a pull --wait 30s
[ "$(query_rows a "SELECT n FROM t")" = 1 ] || fail_setup "the script has not run"
[ -z "${CONTROL:-}" ] || run_command . backup "$cluster_url/a" backup

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command a push --recover
rm is_cut_off
wait $agent_process_id
run_command a sync
assert_one_of "$(query_rows a "SELECT n FROM t")" 1
