#!/usr/bin/env bash
# `ours` against a key update does not make its MERGE LATEST cell newer than a third clone's write.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, status TEXT MERGE LATEST)" "INSERT INTO items VALUES (1, 'old', NULL)" a b c
push_sql a "UPDATE items SET id = $([ -n "${CONTROL:-}" ] && echo 1 || echo 2), status = 'older'"
commit_sql b "UPDATE items SET title = 'new'"
sleep 1
commit_sql c "UPDATE items SET status = 'newer'"
sleep 1
try_command b sync --on-conflict ours
assert_one_of "$(get_outcome c sync): $(query_remote "SELECT status FROM items")" "ok: newer" "conflict: older"
