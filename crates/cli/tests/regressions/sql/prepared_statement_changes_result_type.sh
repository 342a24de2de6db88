#!/usr/bin/env bash
# Each run of a prepared statement sends the column type that its first portal described, as JDBC assumes, or fails.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
expression="metadata ->> 'due'"
[ "${CONTROL:-0}" != 1 ] || expression="($expression)::int8"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, metadata JSON)" \
  "INSERT INTO issues VALUES (1, '{\"due\": 1767225600}')"
start_serve a
actual=$(python3 - "SELECT $expression FROM issues" <<'PYTHON'
import struct, sys, wire_client
INT8_OID, FLOAT8_OID = 20, 701
connection = wire_client.Connection()

def read_messages():
    """Sends Execute and Sync, and returns the body of each kind of message up to ReadyForQuery."""
    connection.send_message(b"E", b"\0\0\0\0\0")
    connection.send_message(b"S")
    messages = {}
    while b"Z" not in messages:
        kind, body = connection.read_message()
        messages[kind] = body
    return messages

# JDBC's fifth run: a named statement, text results, and the only Describe, which names the portal.
connection.send_message(b"P", b"S_1\0" + sys.argv[1].encode() + b"\0\0\0")
connection.send_message(b"B", b"\0S_1\0" + struct.pack("!hhh", 0, 0, 0))
connection.send_message(b"D", b"P\0")
(type_oid,) = struct.unpack("!i", read_messages()[b"T"][-12:-8])
# JDBC's later runs: no Describe, and the binary format if the described type is a number.
connection.send_message(b"B", b"\0S_1\0" + struct.pack("!hhhh", 0, 0, 1, type_oid in (INT8_OID, FLOAT8_OID)))
messages = read_messages()
if b"E" in messages:
    print("refused")
elif type_oid in (INT8_OID, FLOAT8_OID):
    print(int(struct.unpack_from("!q" if type_oid == INT8_OID else "!d", messages[b"D"], 6)[0]))
else:
    print(messages[b"D"][6:].decode())
PYTHON
) || fail_setup "the client failed"
assert_one_of "$actual" 1767225600
