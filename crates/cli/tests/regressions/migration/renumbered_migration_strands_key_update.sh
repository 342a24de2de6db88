#!/usr/bin/env bash
# An author whose migration number was taken can abort, migrate and renumber, and then deliver a commit that changes a key.
# Cause: the merge copies only the net change of plain edits. CONTROL=1 leaves the number free.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'first')" a b
mkdir b.migrations && cp a.migrations/0001_* b.migrations
migration="ALTER TABLE issues ADD COLUMN priority INTEGER"
apply_migration a "$migration"
commit_sql a "UPDATE issues SET id = 2, priority = 1"
run_command a migrate abort
rm a.migrations/0002_*
if [ -z "${CONTROL:-}" ]; then
  publish_migration b "ALTER TABLE issues ADD COLUMN owner TEXT"
  cp b.migrations/0002_* a.migrations
  run_command a migrate
fi
publish_migration a "$migration"
outcome=$(get_outcome a merge aborted-migration-2)
sync_clones a
# The refusal must leave the work on its branch.
kept_rows=$("$binary" -C a sql --as-of aborted-migration-2 "SELECT id, priority FROM issues" --format csv | tail -n 1 | tr -d '\r')
assert_one_of "$outcome: $(query_remote "SELECT id, priority FROM issues"); kept: $kept_rows" "ok: 2,1; kept: 2,1"
