#!/usr/bin/env bash
# `ours` lists the other side's insert of our key as discarded, if our row has moved after a migration that changes keys.
# CONTROL=1 publishes a migration that keeps the keys.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO items VALUES (7, 'bolt')"
commit_sql b "INSERT INTO items VALUES (7, 'nut')"
if [ -n "${CONTROL:-}" ]; then publish_migration a "UPDATE items SET title = trim(title)"; else publish_migration a "UPDATE items SET id = id + 100"; fi
run_command b migrate
commit_sql b "UPDATE items SET id = id + 1"
require_discards b "items 7" sync --on-conflict ours
push_sql b "INSERT INTO items SELECT id - 1, 'bolt' FROM items"
assert_one_of "$(query_remote "SELECT title FROM items ORDER BY id")" "bolt;nut"
