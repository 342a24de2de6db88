#!/usr/bin/env bash
# A delete conflicts with a revert that returns another row to its key, however many unrelated migrations lie between them.
# CONTROL=1 leaves out the second migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE tasks (id INTEGER PRIMARY KEY, title TEXT)" "" a late c
commit_sql late "INSERT INTO tasks VALUES (1, 'triage')"
commit_sql late "UPDATE tasks SET id = 3"
commit_id=$(get_head_id late)
publish_migration a "CREATE TABLE second (id INTEGER PRIMARY KEY)"
push_sql a "INSERT INTO tasks VALUES (1, 'triage')"
run_command late sync --migrate
sync_clones a
[ -n "${CONTROL:-}" ] || publish_migration a "CREATE TABLE third (id INTEGER PRIMARY KEY)"
run_command c sync --migrate
[ "$(query_rows c "SELECT id FROM tasks")" = "1;3" ] || fail_setup "clone c lacks one of the two rows"
try_command a revert "$commit_id" && sync_clones a
commit_sql c "DELETE FROM tasks WHERE id = 1"
assert_one_of "$(get_outcome c sync): $(query_remote "SELECT count(*) FROM tasks")" "conflict: 1" "ok: 1"
