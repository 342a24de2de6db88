#!/usr/bin/env bash
# A copy of a clone's rows equals the remote's after the changes of `watch` are applied, also if the clone has pushed a commit and not pulled.
# CONTROL=1 pulls after the claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, views INTEGER DEFAULT 0 MERGE SUM)" \
  "INSERT INTO issues (id) VALUES (1), (2)" a b
push_sql a "UPDATE issues SET views = views + 10 WHERE id = 1"
run_command b sql "UPDATE issues SET owner = 'b', views = views + 1 WHERE id = 1 AND owner IS NULL" --commit claim --push
[ -z "${CONTROL:-}" ] || run_command b pull
initial_views=$(query_rows b "SELECT views FROM issues WHERE id = 1")
run_command a sql "UPDATE issues SET owner = 'a' WHERE id = 2" --commit sentinel --sync
timeout 30 "$binary" -C b watch | sed '/"message":"sentinel"/q' >feed
grep -q sentinel feed || fail_setup "watch did not print the last commit"
copied_views=$(jq -s "[$initial_views, (.[].changes[] | select(.key.id == 1) | .after.views // empty)] | last" feed)
assert_one_of "$copied_views" 11
