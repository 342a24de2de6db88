#!/usr/bin/env bash
# An unpushed renumbering by the build f550863, which merged it cell by cell, conflicts with a concurrent write to one of its rows.
# CONTROL=1 makes the same commit after the upgrade.
released_binary=$(realpath -m "$(dirname "${ANABRANCH_RELEASED_BINARY:-absent}")/../f550863/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires f550863 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, is_admin INTEGER)" "INSERT INTO users (id, name) VALUES (5, 'Ann'), (6, 'Bob')" a b
[ -n "${CONTROL:-}" ] || commit_sql b "UPDATE users SET id = 11 - id"
stop_nodes TERM 1

binary=$current_binary
start_cluster
[ -z "${CONTROL:-}" ] || commit_sql b "UPDATE users SET id = 11 - id"
push_sql a "UPDATE users SET is_admin = 1 WHERE name = 'Ann'"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT name FROM users WHERE is_admin")" "conflict: Ann"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT * FROM users")" "ok: 5,Ann,1;6,Bob,"
