#!/usr/bin/env bash
# After an unforced retirement, `merge origin/main` on a pushed branch takes a commit that `main` accepted at the retired version.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE counters (id INTEGER PRIMARY KEY, value INTEGER NOT NULL MERGE SUM)" "INSERT INTO counters VALUES (1, 0)" a b c
commit_sql b "UPDATE counters SET value = value + 1"
publish_migration a "ALTER TABLE counters ADD COLUMN note TEXT"
sync_clones a
run_command c migrate
sync_clones c
run_command b migrate
sync_clones b
run_command a remote retire-version 1

run_command c switch -c task
commit_sql c "UPDATE counters SET value = value + 10"
# The trigger is this push.
[ -n "${CONTROL:-}" ] || run_command c push
try_command c merge origin/main
assert_one_of "$(get_outcome c merge origin/main): $(query_rows c "SELECT value FROM counters")" "ok: 11"
