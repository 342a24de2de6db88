#!/usr/bin/env bash
# If two clones each insert an identical row, apply REKEY ON DUPLICATE KEEP and update their own row, both rows change or they conflict.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT)" "" a b c
publish_migration a "ALTER TABLE events REKEY id ON DUPLICATE KEEP"
for clone in b c; do
  commit_sql $clone "INSERT INTO events VALUES ('$clone', 'ping')"
  [ -n "${CONTROL:-}" ] || run_command $clone migrate
  commit_sql $clone "UPDATE events SET kind = 'pong'"
  run_command $clone migrate
done
run_command b sync
assert_one_of "$(get_outcome c sync): $(query_remote "SELECT kind FROM events")" "ok: pong;pong" "conflict: pong"
