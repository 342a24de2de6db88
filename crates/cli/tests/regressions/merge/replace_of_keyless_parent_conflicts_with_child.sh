#!/usr/bin/env bash
# INSERT OR REPLACE of an identical parent merges with a concurrent child, also if the table has only a UNIQUE key.
# CONTROL=1 declares that column as the primary key.
. "$(dirname "$0")/../common.sh"
constraint=UNIQUE
[ -z "${CONTROL:-}" ] || constraint="PRIMARY KEY"
create_database "CREATE TABLE labels (name TEXT $constraint, color TEXT);
  CREATE TABLE issues (id TEXT PRIMARY KEY, label TEXT REFERENCES labels (name))" "INSERT INTO labels VALUES ('bug', 'red')" a b
push_sql a "INSERT OR REPLACE INTO labels VALUES ('bug', 'red'), ('task', 'blue')"
commit_sql b "INSERT INTO issues VALUES ('login-fails', 'bug')"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT * FROM issues")" "ok: login-fails,bug"
