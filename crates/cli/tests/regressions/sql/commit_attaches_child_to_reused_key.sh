#!/usr/bin/env bash
# A child that an open transaction inserts keeps its parent if a pull gives the parent's key to another row, or COMMIT fails.
# CONTROL=1 commits the transaction before the pull, which then reports the conflict.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE notes (id TEXT PRIMARY KEY, position INTEGER REFERENCES steps (position) ON UPDATE CASCADE)" \
  "INSERT INTO steps VALUES (1, 'build'), (2, 'deploy')" a b
push_sql b "UPDATE steps SET position = position + 1"
start_serve a
outcome=$(python3 - "${CONTROL:-0}" <<'PYTHON'
import sys, wire_client
writer, syncer = wire_client.Connection(), wire_client.Connection()
assert writer.run_query("BEGIN").sqlstate is None
assert writer.run_query("INSERT INTO notes SELECT 'about deploy', position FROM steps WHERE title = 'deploy'").sqlstate is None
requests = [(syncer, "SELECT anabranch_sync()"), (writer, "COMMIT")]
sqlstates = [connection.run_query(sql).sqlstate for connection, sql in (requests[::-1] if sys.argv[1] == "1" else requests)]
print(next(filter(None, sqlstates), "ok"))
PYTHON
) || fail_setup "the client failed"
assert_one_of "$outcome: $(query_rows a "SELECT title FROM notes JOIN steps USING (position)")" "ok: deploy" "VC002: deploy" "40001: "
