#!/usr/bin/env bash
# After a refused sync with a remote branch that forked earlier, `merge` works and does not report a lost history.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'first')" a b
run_command b switch -c task
push_sql b "INSERT INTO issues VALUES (2, 'second')"

push_sql a "INSERT INTO issues VALUES (3, 'third')"
publish_migration a "CREATE INDEX issues_title ON issues (title)"
run_command a sync
run_command a switch -c task
# The remote's branch is at schema version 1, so this sync is refused.
[ -n "${CONTROL:-}" ] || [ "$(get_outcome a sync)" = schema_version ] || fail_setup "the sync was not refused with schema_version"

assert_one_of "$(get_outcome a merge origin/task): $(query_rows a "SELECT id FROM issues")" "ok: 1;2;3"
