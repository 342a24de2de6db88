#!/usr/bin/env bash
# A late commit that gives the second rank to another row conflicts with a newer write, also if UNION follows the ranking.
# CONTROL=1 copies the same row as the first rank of the opposite order.
. "$(dirname "$0")/../common.sh"
order=DESC number=2
[ -z "${CONTROL:-}" ] || order=ASC number=1
create_database "CREATE TABLE members (id INTEGER PRIMARY KEY, team TEXT, name TEXT)" \
  "INSERT INTO members VALUES (1, 'core', 'Ann'), (2, 'core', 'Bob')" a b
commit_sql b "UPDATE members SET name = 'Zoe' WHERE name = 'Ann'"
publish_migration a "CREATE TABLE deputies (team TEXT PRIMARY KEY, name TEXT, phone TEXT);
  INSERT INTO deputies (team, name) SELECT team, name
  FROM (SELECT *, row_number() OVER (PARTITION BY team ORDER BY name $order, id) AS number FROM members) WHERE number = $number
  UNION SELECT 'web', 'Cy'"
push_sql a "UPDATE deputies SET phone = 'phone of Ann' WHERE name = 'Ann'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT name, phone FROM deputies WHERE team = 'core'")" "conflict: Ann,phone of Ann"
