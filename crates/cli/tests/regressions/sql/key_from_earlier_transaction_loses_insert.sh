#!/usr/bin/env bash
# Two equal rows do not become one if earlier transactions had computed their key.
# CONTROL=1 computes the key in the INSERT.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE ledger (id INTEGER PRIMARY KEY, amount INTEGER)" "INSERT INTO ledger VALUES (1, 100)" a b
key=2; [ -z "${CONTROL:-}" ] || key="(SELECT max(id) + 1 FROM ledger)"
for clone in a b; do
  run_command $clone sql "SELECT max(id) + 1 FROM ledger"
  commit_sql $clone "INSERT INTO ledger VALUES ($key, -10)"
done
sync_clones a
assert_one_of "$(get_outcome b sync)" conflict
run_command b resolve --sql "UPDATE ledger SET amount = -10 WHERE id = 2; INSERT INTO ledger VALUES (3, -10)"
sync_clones b
assert_one_of "$(query_remote "SELECT sum(amount) FROM ledger")" 80
