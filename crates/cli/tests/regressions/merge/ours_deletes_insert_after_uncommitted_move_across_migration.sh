#!/usr/bin/env bash
# Promise (MRG-9, merging.md#resolving): `ours` is refused if an uncommitted update has moved our row.
# It deletes the other side's insert if a second migration converts the key after that update.
# Probable cause: the check looks for the mark of the move only under the row's first and last key. CONTROL=1 leaves out the second migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO items VALUES (7, 'bolt')"
commit_sql b "INSERT INTO items VALUES (7, 'nut')"
publish_migration a "UPDATE items SET id = id + 100"
run_command b migrate
run_command b sql "UPDATE items SET id = 108"
[ -n "${CONTROL:-}" ] || { publish_migration a "UPDATE items SET id = id + 100"; run_command b migrate; }
assert_one_of "$(get_outcome b pull --on-conflict ours): $(query_rows b "SELECT title FROM items")" "ok: bolt;nut" "conflict: nut"
