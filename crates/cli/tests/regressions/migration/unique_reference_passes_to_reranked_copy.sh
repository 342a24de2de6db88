#!/usr/bin/env bash
# An acknowledged reference never passes to another row when a late delete makes a ranked copy select that row, also if a later
# migration has moved the primary key away from the referenced column.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE members (id INTEGER PRIMARY KEY, team INTEGER, score INTEGER, name TEXT)" \
  "INSERT INTO members VALUES (1, 7, 5, 'first'), (2, 7, 3, 'second')" a late
publish_migration a "CREATE TABLE leads (team INTEGER PRIMARY KEY, id INTEGER, name TEXT);
  CREATE TABLE reviews (id INTEGER PRIMARY KEY, team INTEGER REFERENCES leads (team));
  INSERT INTO leads SELECT team, id, name
    FROM (SELECT *, row_number() OVER (PARTITION BY team ORDER BY score DESC, id) AS position FROM members) WHERE position = 1"
[ -n "${CONTROL:-}" ] || publish_migration a "CREATE UNIQUE INDEX leads_team ON leads (team); ALTER TABLE leads SET PRIMARY KEY (id)"
push_sql a "INSERT INTO reviews SELECT 1, team FROM leads WHERE name = 'first'"
commit_sql late "DELETE FROM members WHERE name = 'first'"
outcome=$(get_outcome late sync --migrate)
assert_one_of "$outcome: $(query_remote "SELECT name FROM reviews JOIN leads USING (team)")" "conflict: first"
