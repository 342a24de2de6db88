#!/usr/bin/env bash
# `ours` wins a conflict of two inserts if our row has left its converted key and has returned to it.
# CONTROL=1 leaves out the unrelated migration between the two key updates.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO items VALUES (7, 'bolt')"
commit_sql b "INSERT INTO items VALUES (7, 'nut')"
publish_migration a "UPDATE items SET id = id + 100"
run_command b migrate
commit_sql b "UPDATE items SET id = 108"
[ -n "${CONTROL:-}" ] || { publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"; run_command b migrate; }
commit_sql b "UPDATE items SET id = 107"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT * FROM items")" "ok: 107,nut"
