#!/usr/bin/env bash
# After REKEY ON DUPLICATE KEEP, a delete of a row that a late commit also deleted removes none of the identical rows that late commits inserted.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT)" "INSERT INTO events VALUES ('e1', 'ping')" a b
[ -z "${CONTROL:-}" ] || push_sql a "DELETE FROM events"
publish_migration a "ALTER TABLE events REKEY id ON DUPLICATE KEEP"
[ -n "${CONTROL:-}" ] || push_sql a "DELETE FROM events"
commit_sql b "DELETE FROM events WHERE id = 'e1'"
commit_sql b "INSERT INTO events VALUES ('e2', 'ping'), ('e3', 'ping')"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT count(*) FROM events")" "ok: 2" "conflict: 0"
