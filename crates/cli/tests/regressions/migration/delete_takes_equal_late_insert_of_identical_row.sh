#!/usr/bin/env bash
# After REKEY ON DUPLICATE KEEP, a delete does not silently remove an equal late insert of its row's source.
# CONTROL=1 leaves out the identical row, which hides the insert.
. "$(dirname "$0")/../common.sh"
kind=ping; [ -z "${CONTROL:-}" ] || kind=other
create_database "CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT)" "INSERT INTO events VALUES ('e1', '$kind')" a b
commit_sql b "INSERT INTO events VALUES ('e2', 'ping')"
push_sql a "INSERT INTO events VALUES ('e2', 'ping')"
publish_migration a "ALTER TABLE events REKEY id ON DUPLICATE KEEP"
push_sql a "DELETE FROM events"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT count(*) FROM events")" "conflict: 0" "ok: 1"
