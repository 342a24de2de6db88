#!/usr/bin/env bash
# Promise (docs/postgresql.md, "Transactions"): COMMIT fails with 40001 if another transaction "gave the key of a new reference to another row".
# While a transaction inserts a grant for a user, two other transactions delete that user and register another one with the same login.
# COMMIT succeeds, and the new user has the grant. The same happens if the delete and the insert are in the open transaction.
# Cause: MovedRows::has_moved in client/src/sql/moved_rows.rs recognizes only updates of primary keys, not a delete followed by an insert.
# CONTROL=1 commits the transaction first, so that the delete cascades.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
create_local_database "CREATE TABLE users (login TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE grants (role TEXT PRIMARY KEY, login TEXT REFERENCES users (login) ON DELETE CASCADE)" \
  "INSERT INTO users VALUES ('al', 'Alice')"
start_serve a
python3 - "${CONTROL:-0}" <<'PYTHON' || fail_setup "the client failed"
import sys, wire_client
writer, other = wire_client.Connection(), wire_client.Connection()
assert writer.run_query("BEGIN; INSERT INTO grants SELECT 'admin', login FROM users WHERE name = 'Alice'").sqlstate is None
if sys.argv[1] == "1":
    assert writer.run_query("COMMIT").sqlstate is None
for sql in ["DELETE FROM users WHERE login = 'al'", "INSERT INTO users VALUES ('al', 'Albert')"]:
    assert other.run_query(f"{sql}; SELECT anabranch_commit('edit')").sqlstate is None
assert writer.run_query("COMMIT").sqlstate in (None, "40001")
PYTHON
assert_one_of "$(query_rows a "SELECT name, role FROM grants JOIN users USING (login)")" ""
