#!/usr/bin/env bash
# A clone of this release applies a migration file before 7ea545e6 publishes the same file. It then syncs, because no two JSON keys
# are equal in value and both dialects give the same rows.
# Cause: `check_cascade_dialect` stores the file with dialect 3, and 7ea545e6 with dialect 2, so their hashes differ.
# CONTROL=1 uses TEXT keys.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../../7ea545e6/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 7ea545e6 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
[ -z "${CONTROL:-}" ] && key_type=JSON || key_type=TEXT
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE configs (body $key_type PRIMARY KEY, number INTEGER);
  CREATE TABLE runs (id INTEGER PRIMARY KEY, config $key_type REFERENCES configs ON DELETE CASCADE)" \
  "INSERT INTO configs VALUES ('[1]', 1), ('[2]', 2); INSERT INTO runs SELECT number, body FROM configs" a b
apply_migration a "DELETE FROM configs WHERE number = 1"
binary=$current_binary run_command b migrate --from a.migrations
binary=$current_binary commit_sql b "INSERT INTO runs VALUES (3, '[2]')"
run_command a push --upgrade
binary=$current_binary
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT id FROM runs")" "ok: 2;3"
