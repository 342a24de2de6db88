#!/usr/bin/env bash
# If `ours` has undone a key update, `theirs` in the next conflict does not write the row under its new key too.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'first')" a b
push_sql a "UPDATE issues SET id = 2"
push_sql a "UPDATE issues SET title = 'theirs'"
commit_sql b "UPDATE issues SET title = 'ours'"
[ "$(get_outcome b sync --on-conflict ours)" = conflict ] || fail_setup "the policy does not stop"
get_outcome b resolve "$([ -n "${CONTROL:-}" ] && echo --ours || echo --theirs)" >/dev/null
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT count(*) FROM issues")" "ok: 1"
