#!/usr/bin/env bash
# A copy's edit of a row merges without a conflict if both copies have committed the same inherited key change of that row.
# Cause: find_edit in history/src/omitted_write.rs counts only writes of the kind Edit as shared, so an equal key change counts as omitted.
# CONTROL=1 keeps the original from adding a write to the inherited ones.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, role TEXT)" "INSERT INTO users VALUES (1, 'Ann', 'old')" a
run_command a sql "UPDATE users SET id = 7; INSERT INTO users VALUES (2, 'Bob', 'old')"
cp -a a b
[ -n "${CONTROL:-}" ] || run_command a sql "INSERT INTO users VALUES (3, 'Cy', 'old')"
run_command a commit -m edit
sync_clones a
commit_sql b "UPDATE users SET role = 'new' WHERE name = 'Ann'"
outcome=$(get_outcome b sync)
try_command b sync --on-conflict ours
assert_one_of "$outcome: $(query_remote "SELECT id, role FROM users WHERE name = 'Ann'")" "ok: 7,new"
