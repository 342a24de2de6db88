#!/usr/bin/env bash
# If a late commit and a newer one both move a row to the archive, ours does not double its MERGE SUM cell.
. "$(dirname "$0")/../common.sh"
columns="(id TEXT PRIMARY KEY, state TEXT, views INTEGER MERGE SUM)"
create_database "CREATE TABLE issues $columns" "INSERT INTO issues VALUES ('a-1', 'open', 10)" a b
archive="INSERT INTO archive SELECT * FROM issues WHERE state = 'closed'; DELETE FROM issues WHERE state = 'closed'"
commit_sql b "UPDATE issues SET state = 'closed'"
publish_migration a "CREATE TABLE archive $columns; $archive"
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE issues SET state = 'closed'; $archive"
assert_one_of "$(deliver_commits b --on-conflict ours): $(query_remote "SELECT * FROM archive")" "ok: a-1,closed,10" "conflict: a-1,closed,10"
