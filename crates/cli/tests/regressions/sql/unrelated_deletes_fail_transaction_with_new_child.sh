#!/usr/bin/env bash
# Promise (docs/postgresql.md, transactions): a new child does not conflict with a concurrent update of other cells of its parent.
# CONTROL=1 deletes 32 sessions instead of 33.
. "$(dirname "$0")/../common.sh"
require_programs psql
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, state TEXT); CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues);
  CREATE TABLE sessions (id INTEGER PRIMARY KEY); CREATE TABLE requests (id INTEGER PRIMARY KEY, session INTEGER REFERENCES sessions)" \
  "INSERT INTO issues VALUES (1, 'open'); $(render_series $((33 - ${CONTROL:-0}))) INSERT INTO sessions SELECT i FROM series"
start_serve a
psql -qX <<'SQL'
BEGIN;
INSERT INTO comments VALUES (1, 1);
\! psql -qX -c "DELETE FROM sessions" -c "UPDATE issues SET state = 'done'"
COMMIT;
SQL
assert_one_of "$(query_rows a "SELECT state FROM comments JOIN issues ON issues.id = issue")" done
