#!/usr/bin/env bash
# A conflict that a later unpushed commit removes is not reported, whatever the size of the commits between them.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, login TEXT UNIQUE); CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB)" "" a b
push_sql a "INSERT INTO users VALUES ('1', 'sam')"
commit_sql b "INSERT INTO users VALUES ('2', 'sam')"
for index in $(seq "$([ -n "${CONTROL:-}" ] && echo 5 || echo 24)"); do
  commit_sql b "INSERT INTO files VALUES ($index, randomblob(3000000))"
done
commit_sql b "UPDATE users SET login = 'sam2' WHERE id = '2'"
outcome=$(get_outcome b sync)
assert_one_of "$outcome: $(query_remote "SELECT login FROM users ORDER BY id")" "ok: sam;sam2"
