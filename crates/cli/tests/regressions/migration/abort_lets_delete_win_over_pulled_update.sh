#!/usr/bin/env bash
# A delete that `migrate abort` replays conflicts with a concurrent update of a column that only the aborted migration had dropped.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, note TEXT)" "INSERT INTO issues VALUES (1, NULL)" a b
apply_migration a "ALTER TABLE issues DROP COLUMN note"
commit_sql a "DELETE FROM issues"
push_sql b "UPDATE issues SET note = 'still needed'"
[ -n "${CONTROL:-}" ] || run_command a pull
try_command a migrate abort
try_command a sync
assert_one_of "$(query_remote "SELECT note FROM issues")" "still needed"
