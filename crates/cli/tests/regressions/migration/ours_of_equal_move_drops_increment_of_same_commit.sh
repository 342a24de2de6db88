#!/usr/bin/env bash
# If a late commit wins against an equal move of its row, the edits of the moved row are listed as discarded.
. "$(dirname "$0")/../common.sh"
columns="(id TEXT PRIMARY KEY, state TEXT, views INTEGER MERGE SUM, closed_at INTEGER MERGE MAX)"
create_database "CREATE TABLE issues $columns" "INSERT INTO issues VALUES ('a-1', 'open', 10, NULL)" a b
archive="INSERT INTO archive SELECT * FROM issues WHERE state = 'closed'; DELETE FROM issues WHERE state = 'closed'"
commit_sql b "UPDATE issues SET state = 'closed'"
publish_migration a "CREATE TABLE archive $columns; $archive"
run_command a sql "UPDATE issues SET state = 'closed'; $archive"
[ -z "${CONTROL:-}" ] || run_command a commit -m archive
push_sql a "UPDATE archive SET views = views + 5, closed_at = 99"
run_command b migrate
require_discards b "archive a-1;${CONTROL:+archive a-1 closed_at;archive a-1 views;}issues a-1" sync --on-conflict ours
push_sql b "UPDATE archive SET views = views + 5, closed_at = 99"
assert_one_of "$(query_remote "SELECT views, closed_at FROM archive")" 15,99
