#!/usr/bin/env bash
# A clone with an unpushed commit upgrades, updates a row that the migration inserted into a table without a primary key, and
# syncs. The node merges both commits and does not panic.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, state TEXT)" "INSERT INTO issues VALUES (1, 'open')" a b
commit_sql b "INSERT INTO issues VALUES (2, 'closed')"
publish_migration a "CREATE TABLE totals (state TEXT ${CONTROL:+PRIMARY KEY}, issue_count INTEGER);
  INSERT INTO totals SELECT state, count(*) FROM issues GROUP BY state"
run_command b migrate
commit_sql b "UPDATE totals SET issue_count = 5 WHERE state = 'open'"

outcome=$(get_outcome b sync --retry-timeout 2s)
grep -a -m 1 "panicked at" node1.log
assert_one_of "$outcome: $(query_remote "SELECT * FROM totals ORDER BY state")" "ok: closed,1;open,5"
