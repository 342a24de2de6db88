#!/usr/bin/env bash
# Promise (docs/sql.md, what a transaction reads): equal content from two clones is one row, and the sources of a content key do not count as read.
# CONTROL=1 adds a second statement to the transaction.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, state TEXT); CREATE TABLE events (id UUID, state TEXT, CONTENT KEY id)" "INSERT INTO issues VALUES (1, 'open')" a b
for clone in a b; do
  commit_sql $clone "${CONTROL:+SELECT 1; }INSERT INTO events (state) SELECT after ->> 'state' FROM anabranch_diff(NULL, 'HEAD~1', 'HEAD')"
done
sync_clones a
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT state FROM events")" "ok: open"
