#!/usr/bin/env bash
# Promise (CHANGELOG, MRG-3): clones keep their unpushed work through the upgrade, and an update of a primary key conflicts with every
# concurrent write to that row. A renumbering that d29060c or f550863 left unpushed gives Ann's acknowledged flag to Bob without an error.
# Cause: the earlier release stored the renumbering as plain updates, and nothing marks or refuses that commit after the upgrade.
# CONTROL=1 makes the same commit after the upgrade.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, is_admin INTEGER)" "INSERT INTO users (id, name) VALUES (5, 'Ann'), (6, 'Bob')" a b
[ -n "${CONTROL:-}" ] || commit_sql b "UPDATE users SET id = 11 - id"
stop_nodes TERM 1

binary=$current_binary
start_cluster
[ -z "${CONTROL:-}" ] || commit_sql b "UPDATE users SET id = 11 - id"
push_sql a "UPDATE users SET is_admin = 1 WHERE name = 'Ann'"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT name FROM users WHERE is_admin")" "conflict: Ann" "ok: Ann"
