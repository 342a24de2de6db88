#!/usr/bin/env bash
# After a failed fetch and ROLLBACK TO, a cursor (a suspended portal) returns its remaining rows or fails.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
malformed_id=5
[ "${CONTROL:-0}" != 1 ] || malformed_id=0
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, estimate TEXT)" \
  "$(render_series 10) INSERT INTO issues SELECT i, iif(i = $malformed_id, 'none', i) FROM series"
start_serve a
actual=$(python3 - <<'PYTHON'
import struct, wire_client
connection = wire_client.Connection()

def fetch_rows(row_limit):
    connection.send_message(b"E", b"cursor\0" + struct.pack("!i", row_limit))
    connection.send_message(b"S")
    return connection.read_result()

connection.run_query("BEGIN")
connection.send_message(b"P", b"query\0SELECT estimate::int FROM issues\0\0\0")
connection.send_message(b"B", b"cursor\0query\0" + struct.pack("!hhh", 0, 0, 0))
rows = fetch_rows(4).rows
assert len(rows) == 4
connection.run_query("SAVEPOINT batch")
result = fetch_rows(100)
if result.sqlstate:
    assert connection.run_query("ROLLBACK TO batch").sqlstate is None
    result = fetch_rows(100)
print("failed" if result.sqlstate else f"complete after {len(rows + result.rows)} rows")
PYTHON
) || fail_setup "the client failed"
assert_one_of "$actual" failed "complete after 10 rows"
