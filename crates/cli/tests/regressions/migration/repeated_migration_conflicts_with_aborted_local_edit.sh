#!/usr/bin/env bash
# Promise (migrations.md, local tables): the result of an aborted attempt is replaced.
# Cause: since 07cc652 the new result is merged as a change of the aborted one, so it conflicts with a local edit made before the abort.
# The migration then fails until that edit is undone on the aborted branch.
# CONTROL=1 leaves out the local edit.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE drafts (id INTEGER PRIMARY KEY, body TEXT)" "INSERT INTO drafts VALUES (1, 'one')"
apply_migration a "CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, body TEXT); INSERT INTO notes SELECT * FROM drafts"
[ -n "${CONTROL:-}" ] || run_command a sql "UPDATE notes SET body = 'local'"
commit_sql a "UPDATE drafts SET body = 'synced'"
run_command a migrate abort
assert_one_of "$(get_outcome a migrate --from a.migrations)" ok
