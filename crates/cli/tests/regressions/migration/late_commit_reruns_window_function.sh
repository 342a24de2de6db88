#!/usr/bin/env bash
# A late update of the last of 100,000 rows changes one row of a running total, so the leader merges it within the budget of a short preparation.
# Cause: a step with a window function runs again in full. CONTROL=1 computes the column from its own row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, n INTEGER)" "$(render_series 100000) INSERT INTO events SELECT i, 1 FROM series" a b
commit_sql b "UPDATE events SET n = 2 WHERE id = 100000"
total=$([ -n "${CONTROL:-}" ] && echo "id + n - 1" || echo "sum(n) OVER (ORDER BY id)")
publish_migration a "CREATE TABLE totals (id INTEGER PRIMARY KEY, total INTEGER); INSERT INTO totals SELECT id, $total FROM events"
run_command b migrate
long_count=$(read_metric long_preparations_total)
run_command b push
assert_one_of "$(query_remote "SELECT max(total) FROM totals"), long: $(($(read_metric long_preparations_total) > long_count))" "100001, long: 0"
