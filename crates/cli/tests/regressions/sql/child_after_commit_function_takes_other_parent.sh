#!/usr/bin/env bash
# Promise (docs/postgresql.md, "Transactions"): a transaction fails with 40001 if another one gave the key of a new reference to another row.
# A transaction reads a parent's key, another connection renumbers the parents, and the first calls anabranch_commit and then inserts a child
# with the key that it read. It commits, and the child refers to another row.
# Cause: after the lock is taken, only ConcurrentChanges::check_reads (client/src/sql/concurrent_changes.rs) protects the transaction. It looks
# only at scans, and the foreign key check of an insert records none. MovedRows runs only for the writes before the lock.
# CONTROL=1 leaves out anabranch_commit.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
create_local_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE notes (id TEXT PRIMARY KEY, position INTEGER REFERENCES steps (position) ON UPDATE CASCADE)" \
  "INSERT INTO steps VALUES (1, 'build'), (2, 'deploy')"
start_serve a
outcome=$(python3 - "${CONTROL:-0}" <<'PYTHON'
import sys, wire_client
writer, other = wire_client.Connection(), wire_client.Connection()
[[position]] = writer.run_query("BEGIN; SELECT position FROM steps WHERE title = 'deploy'").rows
assert other.run_query("UPDATE steps SET position = position + 1").sqlstate is None
statements = ["SELECT anabranch_commit('checkpoint')"] * (sys.argv[1] != "1")
statements += [f"INSERT INTO notes VALUES ('about deploy', {position})", "COMMIT"]
print(next(filter(None, [writer.run_query(sql).sqlstate for sql in statements]), "ok"))
PYTHON
) || fail_setup "the client failed"
assert_one_of "$outcome: $(query_rows a "SELECT title FROM notes JOIN steps USING (position)")" "40001: " "ok: deploy"
