#!/usr/bin/env bash
# Promise (MRG-9, merging.md#resolving): `ours` keeps the other side's insert, or is refused, if our row has left its converted key.
# It deletes that insert if we inserted and deleted another row under that key at a later version.
# Cause: has_left_converted_key lets the last write of a later version replace its result. CONTROL=1 leaves that row out.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO items VALUES (7, 'bolt')"
commit_sql b "INSERT INTO items VALUES (7, 'nut')"
publish_migration a "UPDATE items SET id = id + 100"
run_command b migrate
commit_sql b "UPDATE items SET id = 108"
[ -n "${SAME_VERSION:-}" ] || { publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"; run_command b migrate; }
if [ -z "${CONTROL:-}" ]; then
  commit_sql b "INSERT INTO items VALUES (107, 'draft')"
  commit_sql b "DELETE FROM items WHERE id = 107"
fi
assert_one_of "$(get_outcome b pull --on-conflict ours): $(query_rows b "SELECT * FROM items")" "ok: 107,bolt;108,nut" "conflict: 108,nut"
