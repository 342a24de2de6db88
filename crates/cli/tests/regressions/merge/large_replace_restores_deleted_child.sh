#!/usr/bin/env bash
# Retracting one cell of a REPLACE does not restore a child that the commit deleted explicitly, at any commit size.
. "$(dirname "$0")/../common.sh"
row_count=$([ -n "${CONTROL:-}" ] && echo 100 || echo 5000)
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues (id) ON DELETE CASCADE)" \
  "$(render_series $((row_count + 1))) INSERT INTO issues SELECT i, 'old' FROM series; INSERT INTO comments VALUES (1, 1)" a b
push_sql a "UPDATE issues SET title = 'theirs' WHERE id = 1"
commit_sql b "DELETE FROM comments; UPDATE issues SET title = 'ours' WHERE id = 1;
  REPLACE INTO issues SELECT id, 'replaced' FROM issues WHERE id > 1"
outcome=$(get_outcome b sync --on-conflict theirs)
# If that side is refused, SQL must resolve the conflict.
if [ "$outcome" = conflict ] && [ -z "${CONTROL:-}" ]; then
  try_command b sync
  try_command b resolve --sql "UPDATE issues SET title = 'theirs' WHERE id = 1"
  outcome=$(get_outcome b sync)
fi
assert_one_of "$outcome: $(query_remote "SELECT count(*), (SELECT title FROM issues WHERE id = 1) FROM comments")" "ok: 0,theirs"
