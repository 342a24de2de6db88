#!/usr/bin/env bash
# A script on the remote changes a cell and changes it back, with a cascading delete in between. As after a commit or a claim, another clone's update of that cell stands.
# CONTROL=1 makes a claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, state TEXT MERGE LATEST);
  CREATE TABLE tokens (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE CASCADE)" "INSERT INTO users VALUES (1, 'open'), (2, 'open')" a b
commit_sql b "UPDATE users SET state = 'closed' WHERE id = 2"
run_command a sql "UPDATE users SET state = 'busy' WHERE id = 2; INSERT INTO tokens VALUES (8, 1); DELETE FROM users WHERE id = 1;
  UPDATE users SET state = 'open' WHERE id = 2" --commit edit $([ -n "${CONTROL:-}" ] && echo --push || echo --on-remote)
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM users")" "ok: 2,closed"
