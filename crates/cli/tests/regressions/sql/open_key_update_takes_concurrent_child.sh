#!/usr/bin/env bash
# Promise (docs/sql.md, "Writes"; docs/postgresql.md, "Transactions"): a child follows its own parent when keys shift, or COMMIT fails with 40001.
# An open transaction renumbers the parents, another connection inserts a child, and then the first commits. Both succeed, and the
# child refers to another row. It is the mirror image of commit_attaches_child_to_reused_key. A swap of referenced UNIQUE values does the same.
# Cause: rebase in client/src/sql/transaction.rs calls MovedRows::check_references only for the committing transaction's own
# new references. It never compares that transaction's key updates with the references that others have added since its start.
# CONTROL=1 commits the key update before the insert.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
create_local_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE notes (id TEXT PRIMARY KEY, position INTEGER REFERENCES steps (position) ON UPDATE CASCADE)" \
  "INSERT INTO steps VALUES (1, 'build'), (2, 'deploy')"
start_serve a
outcome=$(python3 - "${CONTROL:-0}" <<'PYTHON'
import sys, wire_client
updater, inserter = wire_client.Connection(), wire_client.Connection()
assert updater.run_query("BEGIN; UPDATE steps SET position = position + 1").sqlstate is None
requests = [(inserter, "INSERT INTO notes SELECT 'about deploy', position FROM steps WHERE title = 'deploy'"), (updater, "COMMIT")]
sqlstates = [connection.run_query(sql).sqlstate for connection, sql in (requests[::-1] if sys.argv[1] == "1" else requests)]
print(next(filter(None, sqlstates), "ok"))
PYTHON
) || fail_setup "the client failed"
assert_one_of "$outcome: $(query_rows a "SELECT title FROM notes JOIN steps USING (position)")" "ok: deploy" "40001: deploy"
