#!/usr/bin/env bash
# After the upgrade, `revert` undoes a commit of f550863 that moved a row and reused its key, or refuses and changes nothing.
# CONTROL=1 makes the same commit after the upgrade.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../../f550863/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires f550863 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, user_id INTEGER REFERENCES users ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'Ann'); INSERT INTO comments VALUES (7, 1)" a
edit="UPDATE users SET id = 2; INSERT INTO users VALUES (1, 'Bob')"
[ -n "${CONTROL:-}" ] || push_sql a "$edit"
stop_nodes TERM 1

binary=$current_binary
start_cluster
[ -z "${CONTROL:-}" ] || push_sql a "$edit"
try_command a revert HEAD
run_command a sync
assert_one_of "$(query_remote "SELECT users.id, name, comments.id FROM users LEFT JOIN comments ON user_id = users.id ORDER BY 1")" "1,Ann,7" "1,Bob,;2,Ann,7"
