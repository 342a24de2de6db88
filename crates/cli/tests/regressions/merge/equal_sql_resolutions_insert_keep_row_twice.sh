#!/usr/bin/env bash
# If two branches resolve the same conflict, equal resolutions count once, also with an insert under ON DUPLICATE KEEP.
# CONTROL=1 uses ON DUPLICATE COLLAPSE.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE events (id UUID, kind TEXT,
  CONTENT KEY id ON DUPLICATE $([ -n "${CONTROL:-}" ] && echo COLLAPSE || echo KEEP))" "INSERT INTO issues VALUES (1, 'old')"
resolve_merge() {
  try_command a merge "$1"
  run_command a resolve --sql "UPDATE issues SET title = 'both'; INSERT INTO events (kind) VALUES ('resolved')"
}
run_command a branch topic
commit_sql a "UPDATE issues SET title = 'main'"
run_command a branch unmerged
run_command a switch topic
commit_sql a "UPDATE issues SET title = 'topic'"
run_command a switch main
resolve_merge topic
run_command a switch topic
resolve_merge unmerged
assert_one_of "$(get_outcome a merge main): $(query_rows a "SELECT count(*) FROM events")" "ok: 1" "conflict: 1"
