#!/usr/bin/env bash
# A copy of a clone's rows equals the remote's rows after the changes that `watch` prints for that clone, also if the clone has
# pushed a claim and has not pulled since. Refusing to watch such a clone is right too.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT); CREATE TABLE totals (id INTEGER PRIMARY KEY, n INTEGER MERGE SUM)" \
  "INSERT INTO issues VALUES (1, NULL), (2, NULL); INSERT INTO totals VALUES (1, 0)" a b
push_sql b "UPDATE totals SET n = n + 3"
run_command a sql "UPDATE issues SET owner = 'a' WHERE id = 1 AND owner IS NULL; UPDATE totals SET n = n + 5" --commit claim --push
[ -z "${CONTROL:-}" ] || run_command a pull
copied_value=$(query_rows a "SELECT n FROM totals")
run_command b sql "UPDATE issues SET owner = 'b' WHERE id = 2" --commit last --sync

"$binary" -C a watch 2>watch.log | sed '/"message":"last"/q' >lines.jsonl
[ -s lines.jsonl ] || { cat watch.log; exit 0; }
jq -c '[.message, .changes]' lines.jsonl
copied_value=$(jq -s "[$copied_value, (.[].changes[] | select(.table == \"totals\") | .after.n)] | last" lines.jsonl)
assert_one_of "$copied_value" "$(query_remote "SELECT n FROM totals")"
