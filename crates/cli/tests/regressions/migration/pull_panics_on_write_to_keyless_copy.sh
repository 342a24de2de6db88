#!/usr/bin/env bash
# The author of a migration updates a row that it inserted into a table without a primary key, and pulls another clone's insert
# into the source table. The pull merges both and does not panic.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, state TEXT)" "INSERT INTO issues VALUES (1, 'open')" a b
push_sql b "INSERT INTO issues VALUES (2, 'closed')"
apply_migration a "CREATE TABLE totals (state TEXT ${CONTROL:+PRIMARY KEY}, issue_count INTEGER);
  INSERT INTO totals SELECT state, count(*) FROM issues GROUP BY state"
commit_sql a "UPDATE totals SET issue_count = 5 WHERE state = 'open'"

assert_one_of "$(get_outcome a pull): $(query_rows a "SELECT * FROM totals ORDER BY state")" "ok: closed,1;open,5"
