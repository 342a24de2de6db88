#!/usr/bin/env bash
# INSERT OR REPLACE of an identical row writes nothing, also in a table with only a UNIQUE key. A concurrent child
# merges, and so does the same REPLACE in another clone.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE labels (name TEXT UNIQUE, color TEXT);
  CREATE TABLE issues (id TEXT PRIMARY KEY, label TEXT REFERENCES labels (name))" "INSERT INTO labels VALUES ('bug', 'red')" a b
push_sql a "INSERT OR REPLACE INTO labels VALUES ('bug', 'red'), ('task', 'blue')"
commit_sql b "INSERT OR REPLACE INTO labels VALUES ('bug', 'red'); INSERT INTO issues VALUES ('login-fails', 'bug')"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT id, color FROM issues JOIN labels ON name = label")" "ok: login-fails,red"
