#!/usr/bin/env bash
# Promise (docs/postgresql.md, "Transactions"): COMMIT fails with 40001 if one transaction gave the key of the other's new reference to another row.
# Two cases of commit_attaches_child_to_reinserted_key remain, in which a new user gets the grant of a deleted one:
# 1. The delete and the insert are two autocommit statements without anabranch_commit. 2. They are in the open transaction, and the user had no child yet.
# Cause: the ReadLog records a delete followed by an insert only if the delete cascaded (DELETED_PARENT), which MovedRows::has_moved does not
# compare either. Both checks in client/src/sql/moved_rows.rs therefore see an update.
# CONTROL=1 commits the open transaction before the other statements.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
create_local_database "CREATE TABLE users (login TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE grants (role TEXT, login TEXT REFERENCES users (login) ON DELETE CASCADE)" \
  "INSERT INTO users VALUES ('case 1', 'old'), ('case 2', 'old')"
start_serve a
python3 - "${CONTROL:-0}" <<'PYTHON' || fail_setup "the client failed"
import sys, wire_client
writer, other = wire_client.Connection(), wire_client.Connection()
for login in ["case 1", "case 2"]:
    grant = [f"INSERT INTO grants SELECT 'admin', login FROM users WHERE login = '{login}' AND name = 'old'"]
    replacement = [f"DELETE FROM users WHERE login = '{login}'", f"INSERT INTO users VALUES ('{login}', 'new')"]
    open_statements, other_statements = (grant, replacement) if login == "case 1" else (replacement, grant)
    for sql in ["BEGIN", *open_statements] + ["COMMIT"] * (sys.argv[1] == "1"):
        assert writer.run_query(sql).sqlstate is None
    for sql in other_statements:
        assert other.run_query(sql).sqlstate is None
    assert writer.run_query("COMMIT").sqlstate in (None, "40001")
PYTHON
assert_one_of "$(query_rows a "SELECT login FROM grants JOIN users USING (login) WHERE name = 'new'")" ""
