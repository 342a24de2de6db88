#!/usr/bin/env bash
# A write between two `resolve` commands keeps the first resolution, or is refused.
# CONTROL=1 leaves out the write.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE labels (id INTEGER PRIMARY KEY, name TEXT)" \
  "INSERT INTO issues VALUES (1, 'base'); INSERT INTO labels VALUES (1, 'base')" a b
push_sql b "UPDATE issues SET title = 'theirs'; UPDATE labels SET name = 'theirs'"
commit_sql a "UPDATE issues SET title = 'ours'; UPDATE labels SET name = 'ours'"
[ "$(get_outcome a sync)" = conflict ] || fail_setup "the sync had no conflict"
try_command a resolve issues --ours
[ -n "${CONTROL:-}" ] || try_command a sql "INSERT INTO labels VALUES (2, 'unrelated')"
try_command a resolve --theirs
assert_one_of "$(query_rows a "SELECT title, name FROM issues JOIN labels USING (id)")" "ours,theirs"
