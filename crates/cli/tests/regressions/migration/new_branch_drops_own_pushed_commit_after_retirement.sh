#!/usr/bin/env bash
# After an unforced retirement, the sync of a new branch keeps the clone's own commit that `main` has acknowledged.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE counters (id INTEGER PRIMARY KEY, value INTEGER NOT NULL MERGE SUM)" "INSERT INTO counters VALUES (1, 0)" a b
commit_sql b "UPDATE counters SET value = value + 1"
publish_migration a "ALTER TABLE counters ADD COLUMN note TEXT"
sync_clones a
run_command b migrate
run_command b pull
# The trigger is that the clone does not pull after this push.
run_command b push
[ -z "${CONTROL:-}" ] || run_command b pull
# A refusal is correct too.
try_command a remote retire-version 1

run_command b switch -c task
commit_sql b "UPDATE counters SET value = value + 10"
try_command b sync
assert_one_of "$(get_outcome b sync): $(query_rows b "SELECT value FROM counters")" "ok: 11" "schema_version: 11"
