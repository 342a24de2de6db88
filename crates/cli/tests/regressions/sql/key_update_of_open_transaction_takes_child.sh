#!/usr/bin/env bash
# Promise (merging.md#rules, postgresql.md): a new reference never passes to another row through a concurrent key update.
# Cause: MovedRows::check_references (2bdf488) checks only the transaction's own new references. If the transaction has the key
# update, and a pull or another session adds the child before COMMIT, nothing compares the two.
# CONTROL=1 commits before the pull, which then reports the conflict.
export PYTHONPATH=$(dirname "$(realpath "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE notes (id TEXT PRIMARY KEY, position INTEGER REFERENCES steps (position) ON UPDATE CASCADE)" \
  "INSERT INTO steps VALUES (1, 'build'), (2, 'deploy')" a b
push_sql b "INSERT INTO notes SELECT 'about deploy', position FROM steps WHERE title = 'deploy'"
start_serve a
outcome=$(python3 - "${CONTROL:-0}" <<'PYTHON'
import sys, wire_client
writer, syncer = wire_client.Connection(), wire_client.Connection()
assert writer.run_query("BEGIN").sqlstate is None
assert writer.run_query("UPDATE steps SET position = position + 1").sqlstate is None
requests = [(syncer, "SELECT anabranch_sync()"), (writer, "COMMIT")]
sqlstates = [connection.run_query(sql).sqlstate for connection, sql in (requests[::-1] if sys.argv[1] == "1" else requests)]
print(next(filter(None, sqlstates), "ok"))
PYTHON
) || fail_setup "the client failed"
[ "$outcome" != ok ] || { run_command a commit -m shift; run_command a sync; }
assert_one_of "$outcome: $(query_remote "SELECT title FROM notes JOIN steps USING (position)")" "ok: deploy" "VC002: deploy" "40001: deploy"
