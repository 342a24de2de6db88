#!/usr/bin/env bash
# Equal seeds join although each clone has once counted the NULLs of their table.
# CONTROL=1 counts them without arithmetic.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE labels (id INTEGER PRIMARY KEY, color TEXT)" "INSERT INTO labels VALUES (1, NULL)" a b
query="SELECT count(*) - count(color) FROM labels"
[ -z "${CONTROL:-}" ] || query="SELECT count(*) FROM labels WHERE color IS NULL"
for clone in a b; do
  run_command $clone sql "$query"
  commit_sql $clone "INSERT INTO labels VALUES (7, 'red')"
done
sync_clones a
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM labels ORDER BY id")" "ok: 1,;7,red"
