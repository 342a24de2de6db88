#!/usr/bin/env bash
# Late inserts that select another winner conflict with a newer write, also if every copied cell reads a lookup.
# CONTROL=1 changes the winner with an UPDATE.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE cities (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE votes (id INTEGER PRIMARY KEY, member_id INTEGER);
  CREATE TABLE members (id INTEGER PRIMARY KEY, team TEXT, name TEXT, city_id INTEGER REFERENCES cities)" \
  "INSERT INTO cities VALUES (1, 'Oslo'), (2, 'Rome'); INSERT INTO members VALUES (1, 'core', 'Ann', 1), (2, 'core', 'Bob', 2);
  INSERT INTO votes VALUES (1, 1)" a b
if [ -n "${CONTROL:-}" ]; then commit_sql b "UPDATE votes SET member_id = 2"; else commit_sql b "INSERT INTO votes VALUES (2, 2), (3, 2)"; fi
publish_migration a "CREATE TABLE leaders (team TEXT PRIMARY KEY, label TEXT, phone TEXT);
  INSERT INTO leaders (team, label) SELECT team, label FROM (SELECT team, m.name || ' of ' || c.name AS label, row_number() OVER (PARTITION BY team
    ORDER BY (SELECT count(*) FROM votes WHERE member_id = m.id) DESC, m.id, c.id) AS number FROM members m JOIN cities c ON c.id = m.city_id) WHERE number = 1"
push_sql a "UPDATE leaders SET phone = 'phone of Ann'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT label, phone FROM leaders")" "conflict: Ann of Oslo,phone of Ann"
