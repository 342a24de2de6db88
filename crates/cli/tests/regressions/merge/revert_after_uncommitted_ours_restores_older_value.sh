#!/usr/bin/env bash
# A revert of a commit whose uncommitted change had won a pull restores the value of the commit's parent, or is refused.
# CONTROL=1 pulls before the edit.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'oldest')" a b
push_sql a "UPDATE issues SET title = 'theirs'"
[ -z "${CONTROL:-}" ] || sync_clones b
run_command b sql "UPDATE issues SET title = 'ours'"
run_command b sync --on-conflict ours
[ "$("$binary" -C b sql "SELECT title FROM issues" --as-of HEAD --format csv | tail -n 1 | tr -d '\r')" = theirs ] || fail_setup "HEAD lacks their title"
run_command b commit -m edit
assert_one_of "$(get_outcome b revert HEAD): $(query_rows b "SELECT title FROM issues")" "ok: theirs" "conflict: ours"
