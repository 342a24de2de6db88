#!/usr/bin/env bash
# Promise (merging.md#resolving): `sync --on-conflict ours` decides plain conflicts without stopping.
# It stops after 20 pushes if they have more than 1,000 row writes and another clone writes the cell before each.
# Cause: the leader leaves such a resolution to the clone, which is outdated when it arrives. CONTROL=1 pushes fewer rows.
. "$(dirname "$0")/../common.sh"
require_programs python3
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, value INTEGER)" "INSERT INTO t VALUES (0, 0)" a b
commit_sql b "UPDATE t SET value = -1"
commit_sql b "$(render_series $((${CONTROL:-0} ? 100 : 1100))) INSERT INTO t (id) SELECT i FROM series"

# A proxy that makes clone a write the cell before it forwards the data of a client.
python3 - $((base_port + 7)) $((base_port + 1)) "$binary" <<'PYTHON' &
import pathlib, socket, subprocess, sys, threading

def forward_data(source, destination, is_request):
    while data := source.recv(1 << 20):
        if is_request:
            arguments = ["sql", "UPDATE t SET value = value + 1 WHERE id = 0", "--commit", "edit", "--sync", "--on-conflict", "theirs"]
            subprocess.run([sys.argv[3], "-C", "a", *arguments], stdout=subprocess.DEVNULL, check=True)
        destination.sendall(data)

listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
pathlib.Path("proxy_ready").touch()
while True:
    client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[2])))
    for arguments in (client, node, True), (node, client, False):
        threading.Thread(target=forward_data, args=arguments).start()
PYTHON
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s"
run_command b remote set-url origin "anabranch://127.0.0.1:$((base_port + 7))/a"
assert_one_of "$(get_outcome b sync --on-conflict ours)" ok
