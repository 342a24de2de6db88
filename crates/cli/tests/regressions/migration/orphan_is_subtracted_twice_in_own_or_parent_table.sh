#!/usr/bin/env bash
# A deleted child is not subtracted twice from a migrated count in its own or its parent's table.
# CONTROL=1 does not delete the user. VARIANT=own counts replies in the child's table.
. "$(dirname "$0")/../common.sh"
table=users; [ "${VARIANT:-}" != own ] || table=messages
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY);
  CREATE TABLE messages (id INTEGER PRIMARY KEY, sender INTEGER REFERENCES users, target INTEGER REFERENCES $table)" \
  "INSERT INTO users VALUES (1), (2); INSERT INTO messages VALUES (2, 2, NULL)" a b
[ -n "${CONTROL:-}" ] || commit_sql b "DELETE FROM users WHERE id = 1"
push_sql a "INSERT INTO messages VALUES (1, 1, 2)"
publish_migration a "ALTER TABLE $table ADD COLUMN message_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
  UPDATE $table SET message_count = (SELECT count(*) FROM messages m WHERE m.target = $table.id)"
push_sql a "DELETE FROM messages WHERE id = 1; UPDATE $table SET message_count = message_count - 1 WHERE id = 2"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT message_count FROM $table WHERE id = 2")" "ok: 0" "conflict: 0"
