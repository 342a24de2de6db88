#!/usr/bin/env bash
# Two equal rows do not become one if their clients computed the key from an earlier transaction's plain count.
# Cause: a client that inserts a seed into a table of that size runs the same statements.
# CONTROL=1 computes the key in the query.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE ledger (id INTEGER PRIMARY KEY, amount INTEGER)" "INSERT INTO ledger VALUES (1, 100)" a b
for clone in a b; do
  run_command $clone sql "SELECT count(*) ${CONTROL:++ 1} FROM ledger"
  commit_sql $clone "INSERT INTO ledger VALUES (2, -10)"
done
sync_clones a
assert_one_of "$(get_outcome b sync)" conflict
