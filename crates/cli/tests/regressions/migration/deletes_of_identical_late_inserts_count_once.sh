#!/usr/bin/env bash
# If two clones each insert an identical row, apply REKEY ON DUPLICATE KEEP and delete their own row, neither row remains.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT)" "" a b c
publish_migration a "ALTER TABLE events REKEY id ON DUPLICATE KEEP"
for clone in b c; do
  commit_sql $clone "INSERT INTO events VALUES ('$clone', 'ping')"
  [ -n "${CONTROL:-}" ] || run_command $clone migrate
  commit_sql $clone "DELETE FROM events"
  run_command $clone migrate
done
run_command b sync
assert_one_of "$(get_outcome c sync): $(query_remote "SELECT count(*) FROM events")" "ok: 0" "conflict: 0"
