#!/usr/bin/env bash
# Promise (docs/command-line.md): `import TABLE -` reads stdin, so it can end a pipeline.
# `sql "DELETE ... RETURNING *" | import archive -` on one clone deadlocks if the import starts first, until the lock timeout of 60 s.
# Any slow producer blocks all other writers of the clone in the same way.
# Cause: edit_rows (client/src/sql/transaction.rs) takes the clone's lock before the import has read its first byte.
# CONTROL=1 starts the producer first.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY); CREATE TABLE archive (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)"
{ sleep $((2 - 2 * ${CONTROL:-0})); timeout 10 "$binary" -C a sql "DELETE FROM issues RETURNING *" --format csv; } |
  { sleep $((2 * ${CONTROL:-0})); try_command a import archive - --format csv --priority normal; }
assert_one_of "$(query_rows a "SELECT id FROM archive")" 1
