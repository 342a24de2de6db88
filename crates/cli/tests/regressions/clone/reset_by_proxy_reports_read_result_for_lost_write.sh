#!/usr/bin/env bash
# An agent reads the result of one script, and a proxy resets the connection instead of forwarding the next one. The sync of the agent's next
# connection reports nothing, so that the agent repeats that script. The first result had no ID by which the agent could recognize its repetition.
# CONTROL=1 makes the proxy close without a reset.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
start_serve a
"${PYTHON:-python3}" - >count <<'PYTHON' || fail_setup "the client failed"
import json, os, select, socket, struct, threading, psycopg
SQL = "UPDATE t SET n = n + 1"
listener = socket.create_server(("127.0.0.1", 0))

def run_proxy():
    client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", int(os.environ["PGPORT"])))
    write_count = 0
    while write_count < 2:
        source = select.select([client, server], [], [])[0][0]
        data = source.recv(1 << 16)
        write_count += SQL.encode() in data
        if write_count < 2:
            (server if source is client else client).sendall(data)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", not os.environ.get("CONTROL"), 0))
    server.close()
    client.close()

threading.Thread(target=run_proxy).start()
settings = dict(autocommit=True, options="-c commit_mode=remote", sslmode="disable")
connection = psycopg.connect(port=listener.getsockname()[1], **settings)
connection.execute(SQL)
try:
    connection.execute(SQL)
except psycopg.OperationalError:
    connection = psycopg.connect(**settings)
    report = json.loads(connection.execute("SELECT anabranch_sync()").pgresult.get_value(0, 0))
    if not report.get("settled_scripts"):
        connection.execute(SQL)
PYTHON
assert_one_of "$(query_remote "SELECT n FROM t")" 2
