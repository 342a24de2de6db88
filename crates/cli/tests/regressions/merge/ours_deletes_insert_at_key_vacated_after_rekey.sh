#!/usr/bin/env bash
# Promise (docs/merging.md): if the sides inserted different rows with one key, `ours` is refused if our row has moved.
# Cause: check_vacated_keys looks for our key update only up to find_last_version, which stops at a migration that changes keys.
# CONTROL=1 publishes a migration that keeps the keys.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO items VALUES (7, 'bolt')"
commit_sql b "INSERT INTO items VALUES (7, 'nut')"
if [ -n "${CONTROL:-}" ]; then publish_migration a "UPDATE items SET title = trim(title)"; else publish_migration a "UPDATE items SET id = id + 100"; fi
run_command b migrate
commit_sql b "UPDATE items SET id = id + 1"
try_command b sync --on-conflict ours || try_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT title FROM items ORDER BY 1")" "bolt;nut" bolt
