#!/usr/bin/env bash
# After an unforced retirement, no branch of the remote stays at that version and acknowledges commits that cannot be merged.
# CONTROL=1 leaves out the retirement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a b
run_command b switch -c triage
push_sql b "INSERT INTO issues VALUES (2)"
run_command b switch main
run_command b merge triage
sync_clones b a
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
run_command b migrate
sync_clones a b
[ -n "${CONTROL:-}" ] || [ "$(get_outcome a remote retire-version 1)" = ok ] || exit 0
run_command b switch triage
commit_sql b "INSERT INTO issues VALUES (3)"
[ "$(get_outcome b sync)" != schema_version ] || exit 0
assert_one_of "$(get_outcome a merge origin/triage): $(query_rows a "SELECT id FROM issues")" "ok: 1;2;3"
