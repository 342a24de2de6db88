#!/usr/bin/env bash
# A copy that starts from the clone's rows and applies the changes of `watch` without --since equals the remote's rows, also if
# the clone has made a claim since its last pull.
# CONTROL=1 pulls before it copies the rows.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, views INTEGER NOT NULL MERGE SUM)" "INSERT INTO issues VALUES (1, 'old', 0)" a b
push_sql b "UPDATE issues SET views = views + 10"
[ "$(try_claim a "UPDATE issues SET views = views + 1")" = ok ] || fail_setup "the claim failed"
[ -z "${CONTROL:-}" ] || run_command a pull
copy=$("$binary" -C a sql "SELECT * FROM issues" --format json | jq -c '.[0]')
push_sql b "UPDATE issues SET title = 'new'"
"$binary" -C a watch >lines &
wait_until 30 grep -q '"title":"new"' lines || fail_setup "watch did not print the last commit"
jq -c .changes lines >&2
assert_one_of "$(jq -rs --argjson copy "$copy" 'reduce .[].changes[].after as $cells ($copy; . + $cells) | "\(.title),\(.views)"' lines)" \
  "$(query_remote "SELECT title, views FROM issues")"
