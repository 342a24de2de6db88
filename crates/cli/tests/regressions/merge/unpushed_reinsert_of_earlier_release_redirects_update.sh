#!/usr/bin/env bash
# A commit of release 0.2.0 that deletes a row and inserts another under its key conflicts with a concurrent update of the deleted row.
# Cause: that release stores it as an update. CONTROL=1 makes the same commit after the upgrade.
released_binary=$(realpath -m "$(dirname "${ANABRANCH_RELEASED_BINARY:-absent}")/../96a49a3/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 96a49a3 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, is_admin INTEGER)" "INSERT INTO users (id, name) VALUES (5, 'Ann')" a b
reinsert="DELETE FROM users; INSERT INTO users (id, name) VALUES (5, 'Bob')"
[ -n "${CONTROL:-}" ] || commit_sql b "$reinsert"
stop_nodes TERM 1

binary=$current_binary
start_cluster
[ -z "${CONTROL:-}" ] || commit_sql b "$reinsert"
push_sql a "UPDATE users SET is_admin = 1 WHERE name = 'Ann'"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT name FROM users WHERE is_admin")" "conflict: Ann"
