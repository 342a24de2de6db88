#!/usr/bin/env bash
# The migration of a stale branch keeps the local copy of a row that was uncommitted during the first branch's migration.
# CONTROL=1 commits the row before the migration.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE drafts (id INTEGER PRIMARY KEY, body TEXT)" "INSERT INTO drafts VALUES (1, 'one')"
run_command a branch topic
run_command a sql "INSERT INTO drafts VALUES (2, 'two')" ${CONTROL:+--commit edit}
apply_migration a "CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, body TEXT); INSERT INTO notes SELECT * FROM drafts"
[ -n "${CONTROL:-}" ] || run_command a commit -m edit
run_command a switch topic
run_command a migrate --from a.migrations
run_command a switch main
assert_one_of "$(query_rows a "SELECT * FROM notes")" "1,one;2,two"
