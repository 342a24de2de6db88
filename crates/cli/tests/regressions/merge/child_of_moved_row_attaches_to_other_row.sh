#!/usr/bin/env bash
# A child whose author had its parent, but not the move of that parent to another content key, stays with that parent or conflicts.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP);
  CREATE TABLE notes (id TEXT PRIMARY KEY, event_id UUID REFERENCES events (id))" "INSERT INTO events (kind) VALUES ('first')" a b
push_sql a "INSERT INTO events (kind) VALUES ('failure')"
push_sql a "UPDATE events SET kind = 'success' WHERE kind = 'failure'"
commit_sql b "INSERT INTO events (kind) VALUES ('failure')"
[ "${CONTROL:-0}" = 1 ] || run_command b push
commit_sql b "INSERT INTO notes SELECT 'note', id FROM events WHERE kind = 'failure'"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT kind FROM notes JOIN events ON event_id = events.id")" "ok: failure" "conflict: "
