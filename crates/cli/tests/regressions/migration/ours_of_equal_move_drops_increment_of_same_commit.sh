#!/usr/bin/env bash
# Cells that do not conflict are kept whichever side wins.
. "$(dirname "$0")/../common.sh"
columns="(id TEXT PRIMARY KEY, state TEXT, views INTEGER MERGE SUM, closed_at INTEGER MERGE MAX)"
create_database "CREATE TABLE issues $columns" "INSERT INTO issues VALUES ('a-1', 'open', 10, NULL)" a b
archive="INSERT INTO archive SELECT * FROM issues WHERE state = 'closed'; DELETE FROM issues WHERE state = 'closed'"
commit_sql b "UPDATE issues SET state = 'closed'"
publish_migration a "CREATE TABLE archive $columns; $archive"
run_command a sql "UPDATE issues SET state = 'closed'; $archive"
[ -z "${CONTROL:-}" ] || run_command a commit -m archive
push_sql a "UPDATE archive SET views = views + 5, closed_at = 99"
assert_one_of "$(deliver_commits b --on-conflict ours): $(query_remote "SELECT views, closed_at FROM archive")" "ok: 15,99" "conflict: 15,99"
