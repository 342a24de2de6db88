#!/usr/bin/env bash
# Under ON DUPLICATE KEEP, two equal inserts are two rows or a conflict, also if one was edited and has a child.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id UUID, kind TEXT, severity INTEGER MERGE MAX, CONTENT KEY id ON DUPLICATE KEEP);
  CREATE TABLE notes (id TEXT PRIMARY KEY, event_id UUID REFERENCES events (id))" "" a b
push_sql a "INSERT INTO events (kind, severity) VALUES ('timeout', 1)"
commit_sql b "INSERT INTO events (kind, severity) VALUES ('timeout', 1)"
commit_sql b "UPDATE events SET severity = 5"
[ -n "${CONTROL:-}" ] || commit_sql b "INSERT INTO notes SELECT 'n', id FROM events"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT severity FROM events ORDER BY severity")" "ok: 1;5" "conflict: 1"
