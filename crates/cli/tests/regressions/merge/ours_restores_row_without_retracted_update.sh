#!/usr/bin/env bash
# Promise (merging.md): with `--ours` "a row that they deleted returns with all of its cells", and a resolution that
# restores a row "also restores the updates of that row that were retracted with it".
# Cause: Sides::list_decisive_writes drops the other side's retraction of our earlier update, because that update does
# not descend from the delete. Two syncs with `ours` on main restore the row with cells that neither side has.
# Increments are lost in the same way, and so are updates that met a delete and a reinsert.
# CONTROL=1 leaves b's first update unpushed, so that no earlier resolution retracts it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT)" \
  "INSERT INTO issues VALUES (1, 'original', NULL)" a b
commit_sql a "DELETE FROM issues"
commit_sql b "UPDATE issues SET title = 'edited'"
[ -n "${CONTROL:-}" ] || run_command b sync
run_command a sync --on-conflict ours
commit_sql b "UPDATE issues SET owner = 'bob'"
run_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT * FROM issues")" "1,edited,bob"
