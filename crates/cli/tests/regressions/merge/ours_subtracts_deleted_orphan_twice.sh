#!/usr/bin/env bash
# `ours` does not subtract a child from a migrated count that the other side has deleted and subtracted.
# CONTROL=1 does not delete the user.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY);
  CREATE TABLE messages (id INTEGER PRIMARY KEY, sender INTEGER REFERENCES users, target INTEGER)" "INSERT INTO users VALUES (1), (2)" a b
[ -n "${CONTROL:-}" ] || commit_sql b "DELETE FROM users WHERE id = 1"
push_sql a "INSERT INTO messages VALUES (1, 1, 2)"
publish_migration a "ALTER TABLE users ADD COLUMN total INTEGER NOT NULL DEFAULT 0 MERGE SUM;
  UPDATE users SET total = (SELECT count(*) FROM messages WHERE target = users.id)"
push_sql a "DELETE FROM messages; UPDATE users SET total = total - 1 WHERE id = 2"
assert_one_of "$(deliver_commits b --on-conflict ours): $(query_remote "SELECT total FROM users WHERE id = 2")" "ok: 0" "conflict: 0"
