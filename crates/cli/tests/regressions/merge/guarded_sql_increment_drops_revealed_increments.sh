#!/usr/bin/env bash
# Promise (subtract_increments): a counter that resolve --sql increments keeps the increments from before the rejected delete.
# Cause: subtract_increments runs the statements again on the incremented row. If their WHERE clause
# then matches nothing, the increment counts as an assignment and the other increments are cancelled.
# CONTROL=1 leaves out the condition on the counter.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, note TEXT, balance INTEGER NOT NULL DEFAULT 0 MERGE SUM)" \
  "INSERT INTO accounts VALUES (1, NULL, 10)" a b
commit_sql a "UPDATE accounts SET balance = balance - 8"
commit_sql a "DELETE FROM accounts"
push_sql b "UPDATE accounts SET note = 'keep'"
[ "$(get_outcome a sync)" = conflict ] || fail_setup "the sync has no conflict"
condition="AND balance >= 3"; [ -z "${CONTROL:-}" ] || condition=
run_command a resolve --sql "UPDATE accounts SET balance = balance - 3 WHERE id = 1 $condition"
run_command a sync
assert_one_of "$(query_remote "SELECT balance FROM accounts")" -1
