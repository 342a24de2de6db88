#!/usr/bin/env bash
# A retracted write does not affect a third clone, and each difference counts once.
. "$(dirname "$0")/../common.sh"
columns="(id TEXT PRIMARY KEY, state TEXT, views INTEGER MERGE SUM)"
create_database "CREATE TABLE issues $columns" "INSERT INTO issues VALUES ('a-1', 'open', 10)" a b
archive="INSERT INTO archive SELECT * FROM issues WHERE state = 'closed'; DELETE FROM issues WHERE state = 'closed'"
commit_sql b "UPDATE issues SET state = 'closed'"
publish_migration a "CREATE TABLE archive $columns; $archive"
push_sql a "UPDATE issues SET state = 'closed'; $archive"
deliver_commits b --on-conflict ours
[ -z "${CONTROL:-}" ] || run_command a pull
commit_sql a "UPDATE archive SET views = views + 1"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_remote "SELECT views FROM archive")" "ok: 11"
