#!/usr/bin/env bash
# After anabranch_commit, a query with a row limit (asyncpg's fetchval) returns the transaction's snapshot or fails with 40001.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
create_local_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER); CREATE TABLE audits (total INTEGER)" \
  "INSERT INTO accounts VALUES (1, 100), (2, 100)"
start_serve a
outcome=$(python3 - "${CONTROL:-0}" <<'PYTHON'
import struct, sys, wire_client
first, second = wire_client.Connection(), wire_client.Connection()

def execute_statement(sql):
    """Sends Parse, Bind, Execute and Sync. Like asyncpg, it does not describe the portal."""
    first.send_message(b"P", b"\0" + sql.encode() + b"\0\0\0")
    first.send_message(b"B", bytes(8))
    first.send_message(b"E", b"\0" + struct.pack("!i", 0 if sys.argv[1] == "1" else 1))
    first.send_message(b"S")
    result = first.read_result()
    if result.sqlstate:
        print(result.sqlstate)
        sys.exit()
    return result.rows

execute_statement("BEGIN ISOLATION LEVEL REPEATABLE READ")
total = int(execute_statement("SELECT balance FROM accounts WHERE id = 1")[0][0])
assert second.run_query("UPDATE accounts SET balance = balance + iif(id = 1, -10, 10)").sqlstate is None
execute_statement("SELECT anabranch_commit('Before the audit')")
total += int(execute_statement("SELECT balance FROM accounts WHERE id = 2")[0][0])
execute_statement(f"INSERT INTO audits VALUES ({total})")
execute_statement("COMMIT")
print("committed")
PYTHON
) || fail_setup "the client failed"
assert_one_of "$outcome: $(query_rows a "SELECT total FROM audits")" "committed: 200" "40001: "
