#!/usr/bin/env bash
# If two clones each insert an identical row, apply REKEY ON DUPLICATE KEEP and add a child, each child keeps its own parent or conflicts.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT);
  CREATE TABLE replies (author TEXT PRIMARY KEY, event_id TEXT REFERENCES events (id))" "" a b c
publish_migration a "ALTER TABLE events REKEY id ON DUPLICATE KEEP"
for clone in b c; do
  commit_sql $clone "INSERT INTO events VALUES ('$clone', 'ping')"
  [ -n "${CONTROL:-}" ] || run_command $clone migrate
  commit_sql $clone "INSERT INTO replies SELECT '$clone', id FROM events"
  run_command $clone migrate
done
run_command b sync
assert_one_of "$(get_outcome c sync): $(query_remote "SELECT count(DISTINCT event_id) FROM replies")" "ok: 2" "conflict: 1"
