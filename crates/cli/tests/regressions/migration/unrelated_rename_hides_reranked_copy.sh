#!/usr/bin/env bash
# A late commit that gives the second rank to another row conflicts, also if it changes a tie-breaker in another group.
# CONTROL=1 leaves out the rename in the other team.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE members (id INTEGER PRIMARY KEY, team TEXT, position INTEGER, name TEXT)" \
  "INSERT INTO members VALUES (1, 'web', 10, 'ada'), (2, 'web', 20, 'bob'), (3, 'app', 10, 'kim')" a b
publish_migration a "CREATE TABLE deputies (team TEXT PRIMARY KEY, name TEXT, note TEXT); INSERT INTO deputies SELECT team, name, NULL
  FROM (SELECT team, name, row_number() OVER (PARTITION BY team ORDER BY position, name, id) AS n FROM members) WHERE n = 2"
push_sql a "UPDATE deputies SET note = 'for_' || name"
statement="UPDATE members SET position = 5 WHERE id = 2"
[ -n "${CONTROL:-}" ] || statement+="; UPDATE members SET name = 'kimberly' WHERE id = 3"
commit_sql b "$statement"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT name, note FROM deputies")" "conflict: bob,for_bob"
