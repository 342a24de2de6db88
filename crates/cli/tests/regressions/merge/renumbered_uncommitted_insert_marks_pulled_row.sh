#!/usr/bin/env bash
# Giving an uncommitted insert another key records no key update of the pulled row that has its first key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE comments (id TEXT PRIMARY KEY, issue INTEGER REFERENCES issues)" "" a b
push_sql a "INSERT INTO issues VALUES (3, 'theirs')"
if [ -z "${CONTROL:-}" ]; then
  run_command b sql "INSERT INTO issues VALUES (3, 'ours')"
  [ "$(get_outcome b pull)" = conflict ] || fail_setup "the pull has no conflict"
  run_command b sql "UPDATE issues SET id = 4 WHERE id = 3"
else
  run_command b sql "INSERT INTO issues VALUES (4, 'ours')"
fi
run_command b pull
run_command b commit -m "Add issue 4"
sync_clones b
commit_sql a "INSERT INTO comments VALUES ('c-1', 3); UPDATE issues SET title = 'edited' WHERE id = 3"
assert_one_of "$(get_outcome a sync --on-conflict theirs): $(query_remote "SELECT title, comments.id FROM issues LEFT JOIN comments ON issue = issues.id")" \
  "ok: edited,c-1;ours,"
