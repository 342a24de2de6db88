#!/usr/bin/env bash
# After a REKEY and an unforced retirement, MERGE MAX still gives the greatest concurrent value, or the write conflicts.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, level INTEGER MERGE MAX)" "INSERT INTO issues VALUES (1, 0)" a b c
commit_sql c "UPDATE issues SET level = 5"
push_sql a "UPDATE issues SET level = 9"
publish_migration a "ALTER TABLE issues REKEY uid FROM (id)"
sync_clones a
for clone in b c; do run_command $clone migrate; run_command $clone sync; done
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1

# This write supersedes the 9, and is concurrent with the 5 of clone c.
commit_sql b "UPDATE issues SET level = 3"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT level FROM issues")" "ok: 5" "conflict: 9"
