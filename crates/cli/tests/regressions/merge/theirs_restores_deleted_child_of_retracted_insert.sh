#!/usr/bin/env bash
# Promise (docs/merging.md): --theirs retracts the children of a retracted row, also if the other side has inserted a different row with its key.
# Cause: probably that undoing our delete restores the cascaded child, whose insert is not retracted. check_result then reports a conflict that neither side can win.
# CONTROL=1 omits our delete.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)" "" a b
commit_sql b "INSERT INTO issues VALUES (3, 'ours'); INSERT INTO comments VALUES (1, 3)"
[ -n "${CONTROL:-}" ] || commit_sql b "DELETE FROM issues"
push_sql a "INSERT INTO issues VALUES (3, 'theirs')"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT count(*) FROM comments")" "ok: 0"
