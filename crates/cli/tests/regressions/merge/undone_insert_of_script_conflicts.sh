#!/usr/bin/env bash
# A script on the remote inserts a row and deletes it again, with a cascading delete in between. As after a commit or a claim, another clone's insert of that key has no conflict.
# Cause: sql/src/divided_edits.rs omits only undone updates from the parts. CONTROL=1 makes a claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE tokens (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE CASCADE)" "INSERT INTO users VALUES (1, 'ann')" a b
commit_sql b "INSERT INTO users VALUES (2, 'bob')"
mode=--on-remote
[ -z "${CONTROL:-}" ] || mode=--push
run_command a sql "INSERT INTO users VALUES (2, 'temporary'); INSERT INTO tokens VALUES (8, 1); DELETE FROM users WHERE id = 1;
  DELETE FROM users WHERE id = 2" --commit edit $mode
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM users")" "ok: 2,bob"
