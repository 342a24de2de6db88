#!/usr/bin/env bash
# A violation by a parent that a newer version has deleted can be resolved.
# CONTROL=1 has no child.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE);
  CREATE TABLE notes (id INTEGER PRIMARY KEY, user_id INTEGER REFERENCES users (id) ON DELETE CASCADE)" "INSERT INTO users VALUES (1, 'ann')" a b
[ -n "${CONTROL:-}" ] || { push_sql a "INSERT INTO notes VALUES (1, 1)"; sync_clones b; }
commit_sql b "INSERT INTO users VALUES (2, 'sam')"
push_sql a "UPDATE users SET login = 'sam'"
publish_migration a "CREATE TABLE note_ids (id INTEGER PRIMARY KEY); INSERT INTO note_ids SELECT id FROM notes"
push_sql a "DELETE FROM users"
assert_one_of "$(deliver_commits b --on-conflict theirs)" ok
