#!/usr/bin/env bash
# A late row that wins a migration's deduplication never removes an acknowledged row silently, also if the query looks up another table.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE users (id INTEGER PRIMARY KEY, email TEXT, name TEXT, team INTEGER)" \
  "INSERT INTO teams VALUES (1, 'core'); INSERT INTO users VALUES (5, 'x@example.com', 'Ann', 1)" a b
query="SELECT email, r.name, t.name FROM ranked r LEFT JOIN teams t ON t.id = r.team WHERE n = 1"
[ "${CONTROL:-0}" != 1 ] || query="SELECT email, name, team FROM ranked WHERE n = 1"
publish_migration a "CREATE TABLE people (email TEXT PRIMARY KEY, name TEXT, team TEXT);
  INSERT INTO people WITH ranked AS (SELECT email, name, team, row_number() OVER (PARTITION BY email ORDER BY id) AS n FROM users) $query;
  DROP TABLE users"
commit_sql b "INSERT INTO users VALUES (2, 'x@example.com', 'Bob', 1)"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT name FROM people")" "conflict: Ann"
