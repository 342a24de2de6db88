#!/usr/bin/env bash
# A conflict of one delete that was uncommitted during the upgrade from 0.2.0 discards no write to an unrelated table.
# CONTROL=1 commits before the upgrade.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../../96a49a3/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues ON DELETE CASCADE);
  CREATE TABLE users (name TEXT PRIMARY KEY, email TEXT)" \
  "INSERT INTO issues VALUES (1, 'old'); INSERT INTO comments VALUES (1, 1); INSERT INTO users VALUES ('ada', 'old')" a b
run_command b sql "DELETE FROM issues WHERE id = 1; UPDATE users SET name = 'lovelace', email = 'new'"
[ -z "${CONTROL:-}" ] || run_command b commit -m edit
stop_nodes TERM 1

binary=$current_binary
start_cluster
push_sql a "UPDATE issues SET title = 'new'"
run_command b commit -m edit
try_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT * FROM users")" "lovelace,new"
